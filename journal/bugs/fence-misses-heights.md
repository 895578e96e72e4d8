# `fence-misses-heights`: a cheat with friends passes guards who are higher or lower

Open. It needs a game with height, and 8 or 33 friends. The first way breaks C1, since a body that the player can touch is left out of both the slots and the fence.

## How it shows

| Way | Result |
| --- | --- |
| The cheat and 33 friends stand on one spot, 1 m above the guards' feet. Bodies touch up to 1.8 m | It walks through, with a fresh offer at every fifth tick. It is stopped if it has 12 friends, or if all are level |
| The cheat and 8 friends are 2.4 m below the guards. It climbs and goes ahead in one burst of 40 ticks | It passes. Alone, it is stopped |

Both were shown with a view server's offers and the engine's step in a small game, and not on real servers.

## The cause

A fence bounds only `x` and `z`, but what it vouches for depends on height.

- The search is a sphere (`Search::find_nearest` in `view/src/offers/offerer.rs`), which a stack shrinks to 900 mm. A guard who is 1 m lower is never in it, and the fence still gives 328 mm of room at each offer.
- `Fence::around` leaves out a body within reach that is over 2.3 m higher or lower, and nothing keeps the player at its height until the next offer.

## What might mend it

Search a cylinder, or take the searched distance along the ground to be what the sphere covers at `height_mm`. For the burst, give the fence a floor and a ceiling, beyond which the player does not move along the ground. Neither was tried.

## Tests

`guards_stop_a_cheat_in_a_stack_a_metre_above` and `guards_stop_a_cheat_with_friends_who_climbs_to_them_in_one_burst`, in `testing/sim/tests/gaps_in_walls.rs`.
