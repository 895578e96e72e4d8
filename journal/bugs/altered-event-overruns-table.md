# `altered-event-overruns-table`

Mended. Sound rules in C that indexed a table of two by their last event ended a server, and their player was quarantined. They ran on the previous release.

A tester, a model, found it with real processes. The fix of `erased-event-ends-servers` had brought it in.

## How it showed

The events are 0 (walks) and 1 (flies), and each step calls `moves[last event]`. The rules do not call `surefoot_emitting`. At the step after the first event, the owner aborted on SIGSEGV, in 2 runs of 2.

## Cause

To learn whether a step had reset the events, the owner repeated it on a copy in which a first byte of 1 had become 2. No invented value is safe for all rules.

## Fix

`ResetWatch` (crates/game/src/events/resets.rs) invents no value for rules in C.

- Rules that have never reset the field see their true count and their true events. The trial only copies one of their events into a slot beyond the count, and there is none once the ring is full.
- Once rules have been seen to reset it, the trial puts another of their real events in place of the last.
- If no trial could tell, and the call has zeroed most of the state, the backend is given a gap of one.

[The decision](../decisions/finding-events.md#marks-that-rules-can-bear) has the designs that were rejected, and why none can do without a trial.

## Elsewhere

A `switch` over sparse kinds, and rules that assert their last event but never reset, are mended with it. [`unannounced-events`](unannounced-events.md) has what is left.

## Tests

`rules_that_never_reset_are_shown_only_their_true_events`, `rules_that_reset_are_shown_no_value_that_they_have_not_emitted` and `a_respawn_that_no_trial_can_find_is_a_gap`, in `crates/game/src/events/finding.rs`. `a_respawn_that_cannot_be_told_from_no_event_is_reported_as_a_gap`, in `crates/node/tests/behaviour/respawns.rs`, follows the gap through a failover.

## Cost

Until a worker has seen its rules reset, it misses a respawn that leaves the field as it was, and either fills the ring or sets only the count. That is a gap if the call zeroes most of the state, and otherwise silent.
Rules with one kind of event can get a gap for a respawn that emits nothing. In return, the steps of rules that never reset run once again, as soon as the ring is full.

The marks have since [been deleted](../decisions/finding-events.md#no-more-guessing). `sdk/host/tests/tally/events.rs` still runs rules that check their ring.
