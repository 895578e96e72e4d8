# `two-zones-share-nothing`

Mended. With two zones, a cut between them moved every replica of some shards into one, and they stayed `protected`. That zone's death then lost saved moves.

## How it showed

A tester, a model, found it with real processes. It takes two zones, a cut between them, and then the loss of one.

Two zones were cut apart for 11 s, and one then died. 5 to 8 of 24 shards that were `protected` stalled, and after `accept-loss` 5 to 14 of 40 players had lost confirmed inputs. During the cut a server also called up to 19 shards `stalled` while everybody played.

Runs that showed it: 3 of 3, and 0 of 2 in the control.

## Cause

`exposure` (`node/src/status_report.rs`) looked at zones only if there were three.

## Fix

Such a shard is `unprotected`, with the exposure `one_zone`, and `status` says what the zone's loss could cost. That holds whenever the other zone has fewer of its followers than its members could hold, since one voter beside the leader is enough to save a state in one zone.
The loss itself remains possible. Two zones that are cut apart must either stall or save in one, and the guide promises that they go on. Three zones prevent it.

## Elsewhere

During the cut, a server still calls the other side's shards `stalled`, because it cannot tell their servers from dead ones. An operator's word then waits for those servers' leases, as for any that are absent.

## Tests

`a_shard_that_a_cut_has_confined_to_one_of_two_zones_is_not_protected` and `a_second_zone_of_one_server_need_hold_only_one_follower`, in `crates/node/tests/behaviour/protection.rs`.

## Cost

With two zones, shards are also `unprotected` while one is dead, or has too few servers up, until those return or are retired.
