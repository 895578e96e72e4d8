# `clone-on-live-store`: a test of a backup took the live cluster's players

Mended.

## How it showed

A hot backup of etcd and the disks was started on other machines, with `store.url` unchanged and within reach of the players. Its `accept-loss` asked for `--absent-are-stopped`, and was given that, falsely.
All 20 live clients moved to the clone and lost a command. The original could read none of 20 offline players, went on confirming commands, and blamed PostgreSQL's disk.

## Cause

Nothing checked that word, though the store counts who reads for a cluster. And the original took the store's `Superseded` for health.

## Fix

`accept-loss` and `resume` refuse the flag while more servers hold the store than are up. A leader that is told `Superseded` [confirms nothing](../decisions/store-runs.md#a-later-leader-in-the-store), and the status says why.

## Tests

The end-to-end `store_runs::the_word_that_absent_servers_have_stopped_is_refused_while_one_holds_the_store`, and the node's `store_runs::a_leader_that_the_store_knows_a_successor_of_confirms_nothing_and_says_so`.

## Cost

A frozen server must be killed before that word is given, and a machine that has vanished counts for about 10 s. A store that is away shows nothing, and the word is then taken as before.
