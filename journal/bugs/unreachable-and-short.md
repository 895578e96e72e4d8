# `unreachable-and-short`: an overloaded server keeps shards that its players cannot reach

Open. It costs only service, and only to clients that do not let followers carry their packets.

## How it showed

In one run of `single` on starved cores, [the check of the promises](../../reports/promises/10-445ac79d.md) cut every player off from one server for 6.4 s. It did not step aside, and was given another shard.

## Cause

A worker steps aside for its carried players only at level 0. Those of a worker that is merely slow probe, and are carried, too, and it would only pass its overload on.
The test shows that this alone is enough. The run itself was not traced. A cure must tell the two apart, perhaps by whether any packet comes directly.

## Test

`a_server_that_no_player_can_reach_steps_aside_although_all_are_short_of_cpu` is expected to fail.
