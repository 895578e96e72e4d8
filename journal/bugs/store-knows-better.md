# `store-knows-better`: a restored etcd is believed by servers that kept running, though the store is up

Mended.

## How it showed

Two of five servers were cut off. The other three went on, saved players, and were lost with etcd, which was restored. PostgreSQL was up throughout, with the later epochs.
In two runs, 6 of 29 and 17 of 24 players went back, nobody was told, and 1 and 10 later rows were overwritten.

## Cause

The two had seen nothing that the copy lacked, so they used it. The store's epochs were compared with the map only after a start.

## Fix

The restore ends their connections, and the three that could vouch are absent. So the copy [counts as away](../decisions/vouching.md), and the shards stall.
`surefoot resume` then refuses, since the store shows the map to be old. `surefoot accept-loss` begins a new era in every shard, in which the store's later rows win.

## Tests

`going_back::the_store_keeps_an_operator_from_resuming_on_an_old_coordinator_and_its_rows_are_kept`, `vouching::a_restored_etcd_grants_nothing_until_an_operator_has_begun_an_era` in the coordinator, and the simulator's fault `old-coordinator`.

## Cost

An operator's word, if a member is missing or has crashed when all of etcd restarts.
