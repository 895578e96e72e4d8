# `wiped-ring-invents-event`

Mended. A step in C that announced an event, and then cleared its ring but kept the count, gave a second event of zeros.

A tester, a model, found it in the fix of [`reset-wipes-own-events`](reset-wipes-own-events.md). The slot no longer matched what was heard, so it passed for an event from another thread. A count that was heard now accounts for its slot.

The test is `an_event_whose_ring_is_then_cleared_is_given_once`, in `crates/game/src/events/finding.rs`.
