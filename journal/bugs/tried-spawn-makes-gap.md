# `tried-spawn-makes-gap`

Mended. A step that emitted on a fresh state which it threw away, and also filled its own ring, was given a gap although nothing was lost.

A tester, a model, found it in the fix of [`reset-wipes-own-events`](reset-wipes-own-events.md).

## Cause

A step that keeps that fresh state makes the same calls and ends in the same state, and does lose an event. The trial could not tell the two apart, since the later events overwrote its mark.

## Fix

During a trial, the listener also keeps the ring that each emit meets. If the first new event still meets the mark, the fresh state was thrown away.
Rules in C that announce are marked only with their own events. If none will do, they get a gap, since nothing can tell.

## Tests

`a_spawn_that_is_thrown_away_makes_no_gap_although_the_step_fills_the_ring`, in `crates/game/src/events/finding.rs`, was expected to fail. It now also asks for the gap of a spawn that is kept.

## Cost

Such a step runs twice.
