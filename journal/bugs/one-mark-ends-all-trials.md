# `one-mark-ends-all-trials`

Mended. Sound rules in C that asserted their count of events at a rare halt restarted their server, and then lost every respawn's event with no gap. No release had this bug.

A tester, a model, found it with real processes. It came with the fix of [`halt-makes-gap`](halt-makes-gap.md).

## How it showed

The rules respawn once a second, and assert their count at step 290. Of 8 events after the restart, none came.

## Cause

The rehearsal marked only every 16th step, and passed the new mark although it had met no halt. When that mark crashed in play, the server gave up all three.

## Fix

The rehearsal marks every step, and the higher count is used only if it was borne at a halt. The guard notes which mark is on trial, and the server starts afresh without that one alone.

## Elsewhere

Rules that bear the higher count at a common halt, and fail on it at a rare one, still cost each server a restart in place.

## Tests

`the_other_marks_still_find_a_respawns_events`, in `sdk/host/tests/tally/events.rs`.

## Cost

A halt that the rehearsal does not meet gives a false gap again: see [`unannounced-events`](unannounced-events.md).

The marks have since [been deleted](../decisions/finding-events.md#no-more-guessing). `sdk/host/tests/tally/events.rs` still runs rules that check their ring.
