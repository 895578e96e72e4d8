# `event-wiped-unheard`: an event that the server does not hear is lost to a reset in the same call

Open. It is what [`unannounced-events`](unannounced-events.md) left, and it needs no fault. It breaks W2.

## How it shows

A step or a command emits an event, and then resets its player. The event is lost, with no gap, in two cases:

- It was emitted on a thread of the game's own.
- The rules are in C, and announce their other events but not this one.

## The cause

The reset wipes the event from the state, so the server knows of it only if it heard the emit. Its listener belongs to the worker's thread (`game/src/events/listener.rs`).

## What was tried

Guessing from the states before and after the call [failed](../decisions/finding-events.md#no-more-guessing), since a compiler may leave out a write that is then wiped. That also rules out any cure for the second case, short of making the ring private.
For the first, a listener could hear every thread, by the address of the field. That has not been tried.

## Test

`an_event_from_a_thread_of_the_games_own_is_not_lost_to_a_reset_in_the_same_call`, in `node/tests/behaviour/respawns.rs`.
