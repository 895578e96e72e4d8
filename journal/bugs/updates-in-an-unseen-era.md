# `updates-in-an-unseen-era`

Mended. The checker could not replay a player whose only steps lay in an era that no client saw. The state was legal, and the fault was the checker's.

A developer, a model, met it in one of 16,000 seeds: `puck-lab sim --seeds 61011150` at `d4fe31f2` said `WorldUntold`.

## How it showed

A new player logged in between two patches. Heavy loss kept every reply from it, and it left. Its leader had set its time, told it one fact, and made 94 fillers.
After the next patch, a read showed that state at the first tick of a later era. Nothing else of the player was ever seen.

## Cause

The search for a way into a new era (`testing/check/src/continuity.rs`) entered an era in between only if a command had been applied there. The leader had told of its updates, but their tick was in that era, so no path made them.

## Fix

The search enters such an era for a told update too. It makes only fillers there, and the replay must still give every byte.
With that change alone, `d4fe31f2` passes the seed, with the same fingerprint.

## Elsewhere

Real servers tell of no updates, so with them this is still [`covered-updates`](covered-updates.md).

## Tests

`told_updates_are_replayed_in_an_era_that_nobody_saw` failed before the fix. It also shows that a state which is off by a millimetre still fails the run.
