# `zones-one-by-one`

Open. While zones are added by a rolling restart, most logins can be refused.

A tester, a model, found it with real processes. It takes an operator's documented act.

## How it shows

Six servers had 900 players. Once two had been restarted with the zones `a` and `b`, each limit fell from about 400 to 110 to 160. Of 600 newcomers, 428 and 599 were refused, while no worker was over 34% busy. That was 2 runs of 2. The same restarts without zones refused nobody, in 2 of 2.

## The promise

"You can add zones to a running cluster by a rolling restart" (docs/zones.md). "While there is room, 99% of logins get a state within 2 s" (T5).

## Cause

Servers without a zone count as a third, so `ClusterView::is_zoned` (node/src/gossip/view.rs) turns true. `worst_failures` (node/src/health/admission.rs) then keeps room for the loss of all N − 2 others. Cores may be filled to 80% × 2/N: 27% here, 8% with 20 servers, and 3% with 58. The limit rises only as the restart goes on. By reading, one misspelt zone in a cluster of two zones does much the same, through `FOLLOWED_PER_LED * workers(2)`.

The two servers were not overloaded by being every shard's voters at this size: they were 24 to 37% busy, and the others 19 to 33%.

## Proposed cure

A cure keeps no reserve for a zone whose loss the rest could not carry anyway, or treats the cluster as zoned only when every member names a zone.

## Test

[Its script](../../testing/reproductions/load/zones-one-by-one.py) is expected to fail. It shows only in some runs.
