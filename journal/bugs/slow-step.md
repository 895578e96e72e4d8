# `slow-step`

Mended. A player whose steps take over 2 ms each is quarantined, and no server ends or is taken for dead.

## How it showed

Within 20 s all 40 honest players, on four servers, had paused for over 2 s, the worst for 18 s. Nobody was quarantined. A step that sleeps does the same.

## Cause

The watchdog blames only a single call of 40 ms. The busy owner is taken for dead, and each candidate then repeats hundreds of those steps and is taken for dead too.

## Fix

`crates/node/src/guard/meter.rs` times calls. It times one step in 128, and every call for a second after that sample or the watchdog has found a long one.
A sample is long only [if the thread spent that time](../decisions/heirs.md#a-worker-that-fails-with-time-to-spare).

- **The verdict.** Each step may spend 2 ms, or four times the worker's usual step up to 10 ms. A player who is 100 ms beyond that is quarantined, between two steps, as after a panic.
  What counts is the thread's CPU time and the sleep that the watchdog saw. Neither grows while a server is starved, throttled or frozen. One call counts for at most 20 ms, so it takes six.
- **The pass.** Long calls get 20 ms of a pass, and then each such player gets at most two more steps. Clients send the rest again. So heartbeats leave while any number of players are being judged.
- **The takeover.** A slow step is logged by its state, so nobody repeats it.

A first attempt quarantined whoever took a tenth of a worker's second. It also caught honest players who were catching up after a crash, 9 of 9 with a step of 1 ms. The cost of each step does not change with their number.

## Tests

In `crates/node/tests/behaviour/slow_steps.rs`, on clocks that move by hand: slow players, and six kinds of innocent ones through a crash.
In `testing/end-to-end/server/brittle_game.rs`: `a_player_whose_step_is_slow_pauses_nobody_else`, twelve such players at once, and a costly game on servers that are frozen 150 times.

## Cost

A few instructions for each call. A game can no longer let one player spend over 2 ms a step while others' steps are cheap.

## The attack

A second reader tried to have an honest player quarantined, with a library game on cores that a compiler and other clusters shared. Its steps took 1 ms through a throttle, a kill and a freeze, and 3 ms for two players through a kill. Nobody was.
The same meter did [misjudge a game's JSON](json-view.md#the-attack).

## What is left

A step just under its allowance counts as load. Five players with such steps fill a core, and the worker's other players then get their replies late. That is [`full-core`](full-core.md).
