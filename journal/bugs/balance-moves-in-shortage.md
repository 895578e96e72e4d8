# `balance-moves-in-shortage`

Open. A shard can still move just over a second into a shortage that all servers share. No pause or loss has been seen from it.

A model found it in the simulator, as the hunt for a planted bug met a seed that failed without that bug too.

## How it shows

`surefoot-lab sim --story shortage --seeds 747` breaks T6 with "a shard left server 4, though all were short". At `f9632a29` it was seed 263.

## Cause

In seed 263, the shard moved for balance 1.02 s into a quota of 98%, which no worker had felt yet. The judge allows 1 s. Seed 747 is not traced.

No cure has been tried. A worker cannot know of a shortage before it has felt it, so the judge may be what is wrong.

## Test

`no_shard_moves_while_every_server_is_short`, in `testing/sim/tests/seeds.rs`, is expected to fail.
