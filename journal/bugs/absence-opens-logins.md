# `absence-opens-logins`: a cluster closes far below its room, and admits several times as many while a server is away

Open. It takes a cluster that keeps over half of its cores for a failure, and passes with a high fixed cost, as with `node.saved = "disk"`.

A tester, a model, found it with real processes. Servers with 4, 1, 1 and 1 workers closed at 1,300 to 2,400 players, about 35% busy. When the large one crashed, the rest admitted 6,300 to 8,300. That breaks T5.

## Cause

A worker with few players takes the fixed cost of its passes and syncs for its sessions' cost. It learns better only from a calm second at half its size, which a launch never gives (`node/src/health/usage.rs`).
It may use only 39% of its core, and the fixed cost is nearly that, so the limit settles where it stands. An absence multiplies the limit, and the estimate then improves with every player.

## What to try

No fix has been tried. Take the fixed cost from the passes' measured overhead, and delete the inference from two sizes. Admission's percentages were fitted with that inference, so they need runs on quiet cores again.
To admit a few more on trial only ratchets, since nobody is sent out again.

## Test

`a_high_fixed_cost_does_not_close_a_worker_that_keeps_a_large_reserve` and [its script](../../testing/reproductions/limits/absence-opens-logins.py) are expected to fail.
