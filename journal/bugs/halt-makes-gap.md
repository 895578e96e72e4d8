# `halt-makes-gap`

Mended. Rules in C that never reset their events gave the backend a gap whenever a step zeroed most of the state, as a halt does in a small one. No event was lost.

A tester, a model, found it with real processes. The fix of `altered-event-overruns-table` had brought it in.

## How it showed

The rules have one kind of event, and do not call `surefoot_emitting`. Nine words of motion are zeroed once a second. After 8 s all four events had come, with a gap of 8, in 2 runs of 2.

## Cause

`may_have_missed` took any call that zeroes over half of the set words for a respawn that may have set the count back, and emitted the same again.

## Fix

Such a call is repeated on a copy with one more event. If that count stays, the call does not set it, and there is no gap. The trial can only take a gap away, so it invents no event.
It is made only if the rules have borne it at a halt in [their rehearsal](../decisions/finding-events.md#rehearsing-marks).

Nearness to what `spawn` gives was rejected. This halt leaves the state as near to that as a respawn does that keeps a score.

## Elsewhere

A player whose count equals the ring's size is mended with it. Rules that crash on a higher count, or whose rehearsal meets no halt, still get the gap: see [`unannounced-events`](unannounced-events.md).

## Tests

`a_halt_that_zeroes_most_of_the_state_is_no_gap`, in `crates/game/src/events/finding.rs`, and `a_halt_makes_no_gap`, in `sdk/host/tests/tally/events.rs`.

## Cost

Each call that would have made a gap runs once more.

The marks have since [been deleted](../decisions/finding-events.md#no-more-guessing). `sdk/host/tests/tally/events.rs` still runs rules that check their ring.
