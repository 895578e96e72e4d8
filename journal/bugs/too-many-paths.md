# `too-many-paths`: the judge gives up on a state

Mended in the simulator, which is the only place where it was seen. No state was wrong.

To replay a state that follows a gap in the record, the judge searches the ways in which the server could have reached it. The search has a budget.
When that ran out, the simulator failed the seed with S5 and `TooManyPaths`: about 2 in 100,000. The three below, 14074578 and 14081907 now pass.

## Cause

A reply marks its fillers, but a read only counts them, and the first state of a new era says nothing of the old era's last steps. The search tries paths in order of how often they change
between inputs and fillers, so its cost is the gap's length to the power of those changes, and then some.

| Seed | The state | The unseen steps |
| --- | --- | --- |
| 13000303 | A read | 13 inputs, 48 fillers, 39 inputs, 1 filler, 39 inputs |
| 12095560 | A new era's first | 10 fillers, 38 inputs, up to 126 fillers |
| 12083575 | A new era's first | 210 inputs, 5 fillers, some inputs |

## The options

A larger budget would move the limit by one change for each factor of 50 or so, and two of these seeds already took 17 s. Paths cannot be merged, since nearly each gives another state.

So the simulator's leaders tell the judge at which ticks they make fillers, as they tell it of [their updates](covered-updates.md). If the blind search runs out, a second puts fillers only at those ticks.
A deposed leader's fillers are among them, so that search may still choose an input at any. It is no less strict: it tries only paths that the first was allowed to, its replay must give every byte, and its failure leaves the state undecided.

Real servers tell of no fillers, so the lab could still meet such a gap with them. It would fail the run.

## Tests

`told_fillers_lead_the_way_to_a_read_and_into_an_era`, `told_fillers_excuse_no_state_that_a_replay_does_not_give` and `a_seed_with_many_ways_to_one_state_is_judged_whole`.
