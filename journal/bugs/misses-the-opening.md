# `misses-the-opening`

Mended. A server that lost etcd during a patch stayed closed and kept its shards, while `status` exited with 0.

## How it showed

A tester, a model, found it with real processes. It takes one ordinary fault. One server loses only its link to etcd, between the switch and the opening. The script uses `--keep-closed`, which makes that window long.

`patch` prints "The world is open", and exits with 0. The server that was cut off never learns that. It stays `fit`, keeps its shards, and refuses their logins. After 30 s, 7 to 17 of 40 players were still told "closed for a patch", and `status` exited with 0. In an earlier try only balance, by chance, moved the shards away. If the link is cut half a second after the opening, everybody plays.

Runs that showed it: 4 of 4, and 0 of 3 with `--control`.

## Cause

Only the coordinator tells a server that the world is open, and a closed worker did not say so in its condition.

## Fix

Workers gossip whether they are closed. One that is closed and lacks the coordinator, while a peer that has it is open, becomes `still_closed` after 600 ms. It hands its shards over and fails `/readyz`, and those that it still leads count as not served. See [one ranking](../decisions/one-ranking.md).

## Elsewhere

The rule is the same when a patch gives up or is taken back.

## Tests

`a_leader_that_misses_the_opening_after_a_patch_hands_over`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

None. Its players wait until it has noticed that etcd is gone, which takes up to 5 s.
