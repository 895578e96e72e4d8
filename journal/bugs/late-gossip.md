# `late-gossip`: one peer's old date puts a server's world time back

Open. It breaks W1. No player's time falls, and nothing is lost.

## How it showed

`puck-lab sim --seeds 9503069`: a state's time was 59 ticks behind the sending of its input.

## Cause

With one peer in hearing, a server cannot tell late gossip from a fault of its own clock, and takes the earlier date. [The page on surroundings](../decisions/surroundings.md#late-gossip) has the trace, and two cures that were not tried.

## Test

`one_peers_late_gossip_does_not_put_an_agreed_world_time_back` is expected to fail.
