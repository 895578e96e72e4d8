# `respawn-loses-events`

Mended. A step that put its player back to its first state, and then emitted an event, lost that event with no gap.

## How it showed

A tester, a model, wrote a game in C from the guides alone. At each death it zeroed the state and emitted "died". The backend got one event of nine.

## Cause

The leader took a step's events to be those by which the state's count had risen. After a reset, the count went from 1 to 0 to 1. The whole field was then as before, byte for byte.

## Fix

The leader now takes the events after each command and after the step (`node/src/emitted.rs`), so no call can wipe those of another.
To learn whether a call has reset the field, it repeats the call on a copy of the state whose last event is erased (`EventsLayout::was_reset`). If the event is back, the field was reset.
The new events then begin at 0, or at the count of a checkpoint that the state holds. [`checkpoint-hides-events`](checkpoint-hides-events.md) is what that leaves. The state, the log and the protocol are as they were.

[The decision](../decisions/finding-events.md) has the designs that were rejected, and what the leader still cannot see.

The simulator judged W2 by a state's count, which would now fail a game that respawns. Once it has seen the rules reset the field, it asks only that each state's last event was given. Other games are judged as before.

## Tests

`crates/node/tests/behaviour/respawns.rs` asks for just the right events, each with its tick and index, and for the exact gap. It covers zeros, checkpoints, commands, and rules that read the count.

## Cost

Once a player has emitted an event, its owner runs each of its steps and commands twice. A game without events pays nothing.
Since [`reset-wipes-own-events`](reset-wipes-own-events.md), that holds only for rules that do not announce their events.
