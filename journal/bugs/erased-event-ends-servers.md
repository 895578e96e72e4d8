# `erased-event-ends-servers`

Mended. Sound rules in C that divided by their own last event ended one server after another.

A tester, a model, found it with real processes. The fix of [`respawn-loses-events`](respawn-loses-events.md) had brought it in: each step was repeated on a copy whose last event was zeros.

Rules that [announce their events](reset-wipes-own-events.md) are no longer repeated so. For others, the copy's event then differed by one in its first byte, which was [no safer](altered-event-overruns-table.md).
Repeating nothing was rejected, since their ordinary respawns would lose events again.

The test is `rules_may_divide_by_their_last_event`, in `crates/game/src/events/finding.rs`.
