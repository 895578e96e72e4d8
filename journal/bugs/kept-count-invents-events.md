# `kept-count-invents-events`

Mended. If rules in C zeroed their player but kept its count of events, the backend got events that nobody had emitted.

A tester, a model, found it with real processes. Ten deaths gave 19 events and a gap of 36. The fix of [`respawn-loses-events`](respawn-loses-events.md) had brought it in: any change of the last event passed for a reset of the count.

A last event that is now blank no longer does. The test is `rules_that_clear_their_ring_and_keep_its_count_have_no_event_invented`, in `crates/game/src/events/finding.rs`.

So rules that [announce nothing](unannounced-events.md) lose an event that is all zeros, if a respawn leaves the count as it was.
