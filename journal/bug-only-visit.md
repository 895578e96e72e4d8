# `only-visit`: a player of whom a loss leaves nothing is not told

Open. Each player whom an accepted loss affects should be told, but one whose only visit it erases is taken for new.

## How it shows

A player's first visit ends before it is written to the store, and every replica is lost. After `accept-loss` it logs in with a new client, starts afresh, and gets no `ProgressLost`.

## Cause

The cluster holds just what it would hold had that player never come: see [`offline-not-told`](bug-offline-not-told.md#what-is-left). The knowledge would have to come from outside, such as the date of a player's first login in its token.

## Tests

The node's `known_issues::a_player_whose_only_visit_is_erased_by_an_accepted_loss_is_told` is expected to fail.
