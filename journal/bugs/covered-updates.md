# `covered-updates`: the checker cannot replay an update that a later one has covered

Open. It is the checker's, and fails runs in which nothing is known to be wrong.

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

## A cure that is not merged

On the branch `forecast-covered`, the simulator's workers hand the checker the states around every step that had an update. It takes only the updates from them, and its replay must still give every byte.
Seeds 0 to 999 pass there, and so do the three above. It does not help with real servers. Two of its functions are one line too long for the lints.

A first draft preferred told updates across eras too, and failed 6 of 3,000 seeds. The search for a way into a new era leaves out an era that no client saw, so it now tries the stamps first.

## Test

`a_covered_update_that_moved_the_player_is_replayed` is expected to fail. It covers a door, and not a jump of the time.

Seed 199, one of the thousand that CI runs, fails in this way too, since `WorldUntold` began to fail a run. It has moved from that sweep to `a_seed_with_covered_updates_is_judged_whole`, which is expected to fail with that verdict. **So 25 of its states are unjudged.**
