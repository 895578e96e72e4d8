# `halt-makes-gap`

Open. Rules in C that never reset their events give the backend a gap whenever a step zeroes most of the state, as a halt does in a small one. No event was lost.

A tester, a model, found it with real processes. It takes no fault. The fix of `altered-event-overruns-table` brought it in, and names that cost only for respawns.

## How it shows

The rules have one kind of event, and do not call `surefoot_emitting`. Nine words of motion are zeroed once a second. After 8 s all four events have come, with a gap of 8.

Runs that showed it: 2 of 2. 0 of 1 each with `--control`, whose player only slows down, with the build before the fix, and with `9f52cbd2`.

## The promise

A gap reports what "is dropped, or may have gone in a loss or a restore" (W2b).

## Cause

`may_have_missed` (crates/game/src/events/resets.rs) takes any call that zeroes over half of the set words for a respawn, while the worker has seen fewer than two different events.

## Elsewhere

By reading, rules with many kinds of event get it too, for a player whose count equals the ring's size, until a reset has been seen.

## Proposed cure

Give that gap only if the state has come close to the one that `spawn` gives, or once a reset has been seen.

Each such halt may be a respawn that has reset the count, and no trial can tell. A stricter sign would lose more of those events in silence, so it was not changed.

## Test

[Its script](../../testing/reproductions/migrations/halt-makes-gap.py) is expected to fail.
