# `unannounced-events`

Mended. Rules in C that did not call `surefoot_emitting` lost or repeated events when they reset their player. A rare halt gave a false gap, and servers could restart themselves.

## How it showed

A tester, a model, ran rules that emit "died" and then respawn their player, on real servers with no fault. They lost 24 of 60 events, with no gap, in 4 runs of 4.

It was what [`reset-wipes-own-events`](reset-wipes-own-events.md), [`checkpoint-hides-events`](checkpoint-hides-events.md) and [`altered-event-overruns-table`](altered-event-overruns-table.md) left.

## Cause

The owner guessed such rules' events from the states before and after each call. A write that the same call then wipes leaves no trace, and a compiler may leave it out of the program.

## Fix

The guessing [is gone](../decisions/finding-events.md#no-more-guessing). Rules that have events must announce them.

- A library that has events, and does not export `surefoot_emitting`, is not loaded. The message gives the two lines to add.
- One that exports it, but writes events in the fingerprint's run and announces none, is refused by `serve`, `stage` and `patch`.
- An event that still comes unannounced in play is given, together with a gap.

Announcing changes no state, so the game's identity stays, and its stored data opens.

## What is left

No server can see these two, which are open as [`event-wiped-unheard`](event-wiped-unheard.md):

- An emit on a thread of the game's own, in a call that also resets the player, can be lost in silence.
- So can one that rules in C forget to announce, in such a call, if they announce all their others.

## Tests

In `sdk/host/tests/tally/events.rs`: `rules_that_do_not_announce_their_events_are_neither_served_nor_staged`, `an_event_that_a_respawn_wipes_in_the_same_step_is_given` and `what_5205a21d_stored_of_such_rules_opens_once_they_announce`.
