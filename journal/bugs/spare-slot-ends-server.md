# `spare-slot-ends-server`

Open. Sound rules in C that never reset their events, and assert that their unused slots are blank, end a server at the step after their first event. Their player is quarantined. They ran on the previous release.

A tester, a model, found it with real processes. It takes no fault. The fix of `altered-event-overruns-table` brought it in. Its page tells of the copy, but the known issues name only an assertion about the last event.

## How it shows

The rules do not call `surefoot_emitting`. Each step asserts that the slots from the count onwards are 0. The owner dies of SIGABRT at tick 551, and the first event was at 550.

Runs that showed it: 2 of 2. 0 of 1 each with `--control`, which asserts nothing, with the build before the fix, and with `9f52cbd2`.

## The promise

"Each state is the game's `step` from the one before" (S5), and no server crashes unasked (O25).

## Cause

`ResetWatch::mark` (crates/game/src/events/resets.rs) repeats each step on a state with an event in the ring's last slot, which the rules never made.

## Elsewhere

By reading, any check of the whole state does the same, such as a checksum. It is a case of `unannounced-events`.

## Proposed cure

Make that trial only after a call that looks like a respawn, rather than at every step. At the least, widen the known issue.

To make no such trial would bring back [`respawn-loses-events`](respawn-loses-events.md), which is worse. [No design avoids both](../decisions/finding-events.md#marks-that-rules-can-bear), and a rarer trial would miss resets of the field alone.

## Test

[Its script](../../testing/reproductions/migrations/spare-slot-ends-server.py) is expected to fail.
