# `late-gossip`: one peer's old date puts a server's world time back

Open. It breaks W1. No player's time falls, and nothing is lost.

## How it showed

`puck-lab sim --seeds 9503069`: a state's time was 59 ticks behind the sending of its input.

[The check of the promises](../../reports/promises/12-21b2c66a.md) may have met it too, in `thaw` with seed 31037. A server woke from a freeze of 4.9 s, and 0.28 s later refused a list of figures, because its world time was 4.64 s behind.
In `drain` with seed 31218, one was 1.03 s behind after all had frozen for as long. That is the age of the gossip that had waited for it. But a worker should compare no clocks for 1.5 s after a freeze, and how it came to do so is not traced. The test below does not cover that way.

## Cause

With one peer in hearing, a server cannot tell late gossip from a fault of its own clock, and takes the earlier date. [The page on surroundings](../decisions/surroundings.md#late-gossip) has the trace, and two cures that were not tried.

## Test

`one_peers_late_gossip_does_not_put_an_agreed_world_time_back` is expected to fail.
