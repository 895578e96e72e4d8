# `balance-moves-in-shortage`

Open. A shard can still move just over a second into a shortage that all servers share. No pause or loss has been seen from it.

A model found it in the simulator, as the hunt for a planted bug met a seed that failed without that bug too.

## How it shows

`surefoot-lab sim --story shortage --seeds 747` breaks T6 with "a shard left server 4, though all were short". At `f9632a29` it was seed 263.

On real servers, [`throttle-cpu-homes` and `throttle-cpu-kill`](../../reports/every-scenario.md) moved 1 to 11 shards during the throttle, in two runs of three each, and `throttle-cpu-75` moved 11 in one of two. They had 300 players on six servers, which spend most of their time polling, so the throttle hardly made them short.
Once a worker that was later than the others shed its shards 14.7 s in. The other moves of the first two were for balance.

## Cause

In seed 263, the shard moved for balance 1.02 s into a quota of 98%, which no worker had felt yet. The judge allows 1 s. Seed 747 is not traced.

One way is mended. In seed 54, a worker ejected itself 1.8 s into a shortage of network, since three of the four others were still calm. One that is short of network now waits until it has been late for 3 s, unless all others are calm.
So a bad link's players move up to 3 s later while another server is busy.

No cure has been tried for the moves of balance. A worker cannot know of a shortage before it has felt it, so the judge may be what is wrong.

## Test

`no_shard_moves_while_every_server_is_short`, in `testing/sim/tests/seeds.rs`, is expected to fail.
