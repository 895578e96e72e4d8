# `spare-by-shards-alone`

Mended. While every server was short of network, a shard could move for balance, against T6.

## How it showed

The simulator found it, in seeds 84 and 263 of the story `shortage`, each on one commit. It was not run with real processes.

## Cause

Balance goes on in an overload if some calm worker has under half its share of the shards. In seed 84 one had two full shards, and as many players as the others. It was calm for a moment.

## Fix

Such a worker must also have no more than half its share of the players.

## Test

`a_cluster_that_is_short_of_cpu_or_network_slows_down_and_does_not_stop`, which failed without the fix.

## Cost

None.
