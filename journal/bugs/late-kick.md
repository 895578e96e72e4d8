# `late-kick`: a late copy of a kick ended a later login

Mended. A tester, a model, found it with real processes.

## How it showed

A kick got no answer from a frozen server, and was confirmed by another. The player logged in with a new token. When the first server woke, it passed its copy on, and the player was kicked again.

## Cause

A kick had no key or date, so each copy barred up to the moment of its arrival.

## Fix

The server that takes a kick dates it, and the leader ignores it if it is over a second old and the player has been kicked since that date. That covers every delay inside the cluster.
A server cannot date what has waited in its socket. So for a second after a freeze of over a second, it answers kicks with 503.

A date from the backend was rejected: a backend with a slow clock would have its kicks confirmed and ignored.

## Tests

`a_kick_that_has_waited_at_a_frozen_server_spares_a_player_who_has_come_back`, which failed first, and `a_late_copy_of_a_kick_spares_a_player_who_has_come_back`.

## What is left

A copy that a balancer or the network holds back for over a second, before any server has it, still looks like a new kick. Only a key from the backend could tell the two apart.
