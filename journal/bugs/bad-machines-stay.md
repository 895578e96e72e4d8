# `bad-machines-stay`: in a noisy fleet, a late server keeps its players for too long

Open. While the other servers are a little late too, one that is far later keeps most of its players for over 10 s, even if the others have room. That misses [T7](../../docs/test/verdicts.md).

A model saw it on a fleet, where a server that was 74% late needed 15 s to shed most of its players.

## Cause

[In a noisy fleet](../../docs/internals/bad-machines.md#in-a-noisy-fleet), a worker waits 4 s, gives an eighth of its load, and measures again before each larger step. That was chosen because [emptying a worker at once lost to no moves at all](../decisions/bad-machines.md#a-step-at-a-time) on shared machines. No rule that does both has been built.

## Test

`among_noisy_machines_one_that_is_far_later_loses_most_players_within_ten_seconds`, in `crates/node/src/health/on_time_limit.rs`, is expected to fail. It runs only the rule, for a worker that is late for 30% of its time among others at 0.5%. It keeps 64 of 100 players. Among punctual ones, it is emptied in time.
A mend must also change the test before it, which asserts today's steps.
