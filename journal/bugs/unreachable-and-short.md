# `unreachable-and-short`

Mended. An overloaded server kept shards that its players could not reach. That cost only service, and most to clients that do not let followers carry their packets.

## How it showed

In one run of `single` on starved cores, [the check of the promises](../../reports/promises/10-445ac79d.md), which a model wrote, cut every player off from one server for 6.4 s. It did not step aside, and was given another shard. That run was not traced.

## Cause

A worker stepped aside for its carried players only at level 0. Those of a worker that is merely slow are carried too, and it would only pass its overload on.

## Fix

Overload now excuses a worker only if it explains the carrying: within the last 1.2 s its own queues have held players up for over 100 ms, and some datagram has come to its players' port.

## Elsewhere

A leader did not count the players who had their carriers from before it led. A server that they could not reach therefore kept a shard that came back to it. The test of `accounts-move-shards` showed that.

## What is left

A worker that is over 100 ms behind, and that still gets some datagrams, cannot tell a cut from its own slowness. Its players are carried meanwhile. If it alone is that slow, it is ejected.

## Tests

`a_server_that_no_player_can_reach_steps_aside_although_all_are_short_of_cpu` and `so_does_one_that_no_player_hears_while_all_are_mildly_overloaded`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

One store for each batch of datagrams.
