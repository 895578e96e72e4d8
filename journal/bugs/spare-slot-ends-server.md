# `spare-slot-ends-server`

Mended. Sound rules in C that never reset their events, and asserted that their unused slots are blank, ended a server at the step after their first event. Their player was quarantined. They ran on the previous release.

A tester, a model, found it with real processes. The fix of `altered-event-overruns-table` had brought it in.

## How it showed

The rules do not call `surefoot_emitting`. Each step asserts that the slots from the count onwards are 0. The owner died of SIGABRT at tick 551, and the first event was at 550, in 2 runs of 2.

## Cause

`ResetWatch::mark` repeated each step on a state with an event in the ring's last slot, which the rules never made. To make no such trial would bring back [`respawn-loses-events`](respawn-loses-events.md).

## Fix

- A server or a simulator rehearses each kind of mark in a child process before play, and uses none that has crashed there (`crates/game/src/events/marks.rs`).
- That run is only a sample. If a trial still crashes, the watchdog names no player. It seals the disks, and the server starts afresh in the same process without that mark.

[The decision](../decisions/finding-events.md#rehearsing-marks) has the options.

## Elsewhere

A checksum of the whole state, and an assertion about the last event in rules that reset, go the same two ways.

## Tests

`rules_that_assert_their_unused_slots_to_be_blank_are_shown_no_mark_there` and `a_mark_that_crashes_only_in_play_ends_no_server_and_quarantines_nobody`, in `sdk/host/tests/tally/events.rs`.

## Cost

A server of rules in C with events forks four times as it starts, and each child plays for 50 ms at most. Rules that wait for a thread of their own hang in the first child, which costs a second.
A check that the rehearsal does not reach costs each server one restart in place. Rules that bear no mark have a respawn's events found no better than on the previous release, and the server warns of that.

The marks have since [been deleted](../decisions/finding-events.md#no-more-guessing). `sdk/host/tests/tally/events.rs` still runs rules that check their ring.
