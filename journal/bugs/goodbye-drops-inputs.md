# `goodbye-drops-inputs`

Mended. A client that left dropped the inputs that it had taken but not yet sent.

## How it showed

A tester, a model, found it. At a send rate of 25, three players in four lost up to three inputs. None of those had been confirmed.

## Cause

A goodbye had no inputs, and a leader would not have stepped any.

## Fix

The goodbye carries the unconfirmed inputs, and the leader steps them, within the player's credit, before it ends the connection. Those that do not fit go in packets before it. The packet's format is as it was, so earlier clients work as before.

We chose that over one more packet before every goodbye. That one could be overtaken, and a program that polls only once after `leave` would no longer have said goodbye. A goodbye is still sent once, so its inputs are lost if it is.

## Tests

`a_goodbye_brings_the_inputs_that_have_not_been_sent`, in `crates/node/tests/behaviour/offline.rs`, and `inputs_that_a_goodbye_has_no_room_for_go_before_it`, in `crates/client/tests/playing.rs`.

## Cost

Only functions that no ordinary input reaches have changed, so it was not measured.
