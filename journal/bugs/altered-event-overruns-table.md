# `altered-event-overruns-table`

Open. Sound rules in C that index a table of two by their last event end a server, and their player is quarantined. They ran on the previous release.

A tester, a model, found it with real processes. The fix of `erased-event-ends-servers` brought it in. It is close to what `unannounced-events` admits, but these rules assert no exact value: they take every event that they ever emit.

## How it shows

The events are 0 (walks) and 1 (flies), and each step calls `moves[last event]`. The rules follow the previous guide, so they do not call `surefoot_emitting`. At the step after the first event, the owner aborts on SIGSEGV.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`, whose table has a third entry. It showed in 0 of 1 before the fix, and in 0 of 1 on `9f52cbd2`.

## The promise

"Every state obeys the movement rules relative to the previous state" (the brief). A player is quarantined "if your game's code panics, loops, crashes" on it (docs/api.md), but here the engine has made the state up.

## Cause

`was_reset` (crates/game/src/events/finding.rs) repeats the step on a copy in which a first byte of 1 has become 2. That is out of range for a `bool`, or an enum of two. Before, 1 became 0.

## Elsewhere

By reading, not run: a `switch` over sparse kinds, such as 10 and 20, with `default: abort()`.

## Proposed cure

No invented value is safe for all rules. Put another of the ring's real events in that place, and make no trial if there is none that differs. Or make no trial at all for rules that announce nothing, which costs them the events of some respawns.

## Test

[Its script](../../testing/reproductions/store/altered-event-overruns-table.py) is expected to fail.
