# `last-change-comes-late`: a change in the store's last moment reached only one server's players

Partly mended. Behind a store that freezes, the change still comes a second late.

## Cause

Servers learnt of changes only from the store, which they poll every 25 ms. In `world-old-store`, seed 29001, it froze between a confirmation and those polls.

## The options

| Option | |
| --- | --- |
| Send each change to every server | A call to each for every change, which [cost 9% of the CPU](facts-lost-unnoticed.md) when notes went to all. Not built |
| Ask three peers for what follows a position, once the store has been silent for 40 ms | Built, and it passed the same tests. It needs a new message between servers, and the protocols were frozen. It is on the branch `facts-held` |
| **Ask three peers in each 25 ms once a read has failed, and copy all the facts of one that has more** | Chosen, since a server that starts used those messages already |

A read of a frozen store fails only after a second. A whole copy is too costly to take whenever the store is merely slow.

## Tests

Puck's `a_change_that_was_confirmed_just_before_the_store_died_reaches_every_servers_players`, which failed before. `a_change_just_before_the_store_freezes_is_known_within_half_a_second` is expected to fail.
