# `uncarried-minority`: a few clients that cannot be carried wait for a cut to end

Open. It costs only service, and is what [`minority-cut`](bug-minority-cut.md) left for clients that take no part in [carrying](../docs/carrying.md).

## How it showed

[The check of the promises](../reports/promises-fourth.md) broke T3 in the schedule `single`, with seed 12602 and 800 more players. One server's packets to the check's players were dropped, but not those to the others.
Three clients that cannot be carried waited for all 6.4 s. Those that can be paused for under 2 s.

[The promises](../docs/promises.md#not-promised) say so of a client of your own. But a client that was built from `9de5545` waits too, and servers still admit it.

## Cause

Such a client sends its Inputs only to the leader, so only a handover helps it. A worker hands its shards over only when most of its players complain.

## Why it is open

A few such clients send just what a few cheats would. To believe them would let those move shards, which [SECURITY.md](../SECURITY.md) rules out.
A follower might carry an older client by posing as its leader in a route. That has not been tried.

## Test

The node's `known_issues::a_few_players_who_cannot_be_carried_do_not_wait_for_a_cut_to_end` is expected to fail. It first shows that the same clients play on if all of them are cut off.
