# `failover-unlisted`: on a busy machine, `status` could leave a failover out

Mended. Play and `surefoot_failovers_total` were not affected.

## How it showed

`a_command_is_applied_once_through_a_failover` failed once on busy cores: one of three survivors never listed the failover.

## Cause

By reading, since the run left no trace. A server looked once, 1.3 s after a shard had moved, at how its old leader was. Gossip gives a worker up after 1.2 s, and does not count time in which it did not run itself.
So a dead leader could still seem fit, and the move passed for a handover. If the server's own worker was too busy to answer, the move was dropped too.

## Fix

It looks again until the old leader is either given up or has gossiped since.

## Test

The server's `a_leader_that_gossip_is_slow_to_give_up_is_not_taken_for_one_that_handed_over` checks that rule. The failure itself has not been reproduced.

## The attack

Five real servers on two busy cores listed no failover after a drain, a stop by SIGTERM, or the balancing that followed each return. After a kill and after a freeze of 4 s, each of the four others listed one, with its five shards.

By reading, the second look ends, since a worker that stays fit gossips, and one that does not is given up. A leader that is well again after 1.3 s still passes for one that handed over.

## Cost

None.
