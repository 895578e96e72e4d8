# `stand-in-loses-time`

Mended. If a shard failed over to a server that had no replica of it, its players lost the ticks of the outage.

## How it showed

The trial `a_server_that_restarts_before_it_is_missed_counts_as_new` failed once in CI, on a host that stole CPU, with 24 inputs dropped after a pause of 261 ms.
With every process stopped at random for 30% of the time, 10 runs of 28 dropped inputs. Each of the ten had a takeover by a server outside the replica set.

## Cause

A restarted leader is known to be down at once, so its stand-in can win the race with the followers. It pulls a snapshot, which has only the last time that was logged, and its clock went on from there.
Clients were then ahead of their credit by the whole outage, and waited for as long again.

## Fix

The answer to a fence carries the replica's estimate of the shard's time. The candidate takes in that of the replica which it goes on from. An estimate is never ahead of the old leader's clock, so a takeover still makes no credit.

We first suspected a Reset that suspended the clients' prediction. But such takeovers cost nothing after pauses of 235 ms or less, which a client's spare credit covers.

## Elsewhere

A new follower also starts from a snapshot, but its leader's next entry corrects the clock. A replica that is read from a disk cannot know how long it was down.

## Tests

`an_heir_without_a_replica_credits_its_players_with_the_outage_and_no_more`, in `crates/node/tests/behaviour/lasting_faults.rs`. Without the fix, a player makes 232 steps in 4 s.

## Cost

A few bytes in each answer to a fence.
