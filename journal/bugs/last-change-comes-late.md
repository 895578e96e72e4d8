# `last-change-comes-late`: a change in the store's last moment reached only one server's players

Mended.

## Cause

Servers learnt of changes only from the store, which they poll every 25 ms. In `world-old-store`, seed 29001, it froze between a confirmation and those polls.

## The options

| Option | |
| --- | --- |
| Send each change to every server | A call to each for every change, which [cost 9% of the CPU](facts-lost-unnoticed.md) when notes went to all. Not built |
| Ask three peers in each 25 ms once a read has failed, and copy all the facts of one that has more | Built first (`5bc558eb`), since it needed no new message. But a read of a frozen store fails only after a second, and a whole copy is too costly to take whenever the store is merely slow |
| **Ask three peers in each 25 ms once the store has been silent for 40 ms, and take only what follows a position** | Chosen. Both ends do that work on threads that yield to the workers, since a bulk put makes the store slow too. At first the whole call was timed, so a server that was only parsing a large page borrowed it as well |

## Tests

Puck's `a_change_that_was_confirmed_just_before_the_store_died_reaches_every_servers_players` and `a_change_just_before_the_store_freezes_is_known_within_half_a_second`. Both failed before.
