# `covered-updates`: the checker cannot replay an update that a later one has covered

Open with real servers, and mended in the simulator. It is the checker's, and fails runs in which nothing is known to be wrong.

## How it showed

These are seeds of `puck-lab sim` at about `5e75eec4`. The last two are the only failures among the 1,500 from 7730000.

| Seed | Verdict | What the record shows |
| --- | --- | --- |
| 7720248 | S5, `WorldUntold` | A player rode the ferry unseen from tick 233 to a read at 361. It had four updates, of which three left a stamp, and its time jumped by 80 ticks |
| 7730328 | W3 | Four updates and three stamps between ticks 277 and 393. A rewind showed the right position, at a time that the replay jumps over |
| 7730420 | S5, `WorldUntold` | Not traced |

## Cause

The checker [reads updates from their stamps](../decisions/surroundings.md), and a state has only one stamp for its time. If a leader sets the time twice unseen, the replay makes one jump of both.
The ferry's speed depends on the time, so a rider ends elsewhere. That the covered update of 7720248 set the time is inferred, since only the leader's log has it.

A rewind among covered updates should go unjudged. The suspect in 7730328 is `History::find`, which marks a tick as seen when a rewind fits it, though a rewind shows only part of a state.

## The options

The checker could search for the tick and the size of a covered jump, which is at most 87 × 80 replays in 7720248, but grows as a power of the number of jumps.
Or servers could list their updates, as they list commands, which covers facts too. To take such a state on trust again would let an illegal one pass.

## Fix

In the simulator, each worker hands over the states before and after every step that had an update. Where stamps are missing, the checker follows those steps back from the later state to the earlier.
Each must find the surroundings as the last left them, which leaves out a deposed leader's. The checker takes only the updates from them, and its own replay must still give every byte.

It ignores a step that learns a fact which was never put, or whose time falls or runs ahead, so such a state still fails the run. A replay that fails with all its updates is now a violation, where it was undecided.
Seeds 199, 7720248, 7730328 and 7730420 pass.

The first draft preferred told updates across eras too. It failed 6 of the 3,000 seeds from 8810000, in a build without forecasts, three of them as S1.
The search for a way into a new era leaves out an era that no client saw, so it would never make an update that was told there. It now tries the stamps first, as before, and then [enters such an era](updates-in-an-unseen-era.md).

The second draft judged a told time by the simulator's clock instead of the crowd's, which starts later, so it would have believed one that was a second or more ahead.

Of 22,000 further seeds, only 9406299 failed, with `TooManyPaths`. A player had unseen updates at ticks 29 and 46, and its next era's first state came after 52 fillers. A stamp names no era, so the checker put both in the later one.
It now tries the told updates whenever they differ from its reading of the stamps. With real servers it would still misread them, and fail the run. That takes a restart within a player's first seconds in an era.

Real servers tell of nothing. A list in memory would be lost in the very crash that hides the steps, and one in the state would cost every player.

## Tests

`a_covered_update_that_its_leader_told_of_is_replayed`, `a_state_that_the_told_updates_do_not_give_is_illegal` and `a_leader_is_not_believed_about_a_fact_that_was_never_put`.
`a_covered_update_that_moved_the_player_is_replayed` is the first of those with nothing told, and is still expected to fail.

Seed 199 is back in CI's sweep, and `a_seed_with_covered_updates_is_judged_whole`, which expected it to fail, is deleted.
