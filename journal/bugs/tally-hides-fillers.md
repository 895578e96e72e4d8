# `tally-hides-fillers`

Open. After a restart of the cluster, `Tally::fillers` misses new fillers.

A tester, a model, found it with real processes. It takes an orderly restart of the cluster.

## How it shows

The tally is 404 before the restart. After it, a hang of 2 s adds 0.

Runs that showed it: 3 of 3, and 0 of 2 without the restart.

## The promise

`Tally::fillers`, and the page's `fillers`: "Steps that a server made up for this player".

## Cause

`Player::handle_datagram` takes the highest `account.fillers`, which starts from 0 in each era. By reading, a new client also counts the fillers of that era's earlier visits.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/views/tally-hides-fillers.py) is expected to fail.
