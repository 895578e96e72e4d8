# `tally-hides-fillers`

Mended. After a restart of the cluster, `Tally::fillers` misses new fillers.

A tester, a model, found it with real processes. It takes an orderly restart of the cluster.

## How it showed

The tally is 404 before the restart. After it, a hang of 2 s adds 0.

Runs that showed it: 3 of 3, and 0 of 2 without the restart.

## The promise

`Tally::fillers`, and the page's `fillers`: "Steps that a server made up for this player".

## Cause, as the code was

`Player::handle_datagram` takes the highest `account.fillers`, which starts from 0 in each era. By reading, a new client also counts the fillers of that era's earlier visits.

## Fix

The player adds up by how much the owner's count rises from one state to a later one, and counts from 0 in a new era. The count in its first state is of earlier visits, and is left out.

Fillers that come after an era's last state to reach the client are still not counted. No state tells of them.

## Test

`fillers_are_counted_from_the_first_state_and_across_eras`, in `sdk/player/src/player.rs`.
