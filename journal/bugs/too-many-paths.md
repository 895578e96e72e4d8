# `too-many-paths`: the judge gives up on a state

**Open.** To replay a state that follows a gap in the record, the judge searches the ways in which the server could have reached it. The search has a budget.
When that runs out, the state stays unjudged, and the simulator fails the seed with S5 and `TooManyPaths`. No state has been shown to be wrong.

It happened in 2 of 100,000 seeds (12083575 and 12095560), and in 13000303. Which gap makes the search so wide has not been traced.
The test is `a_seed_with_many_ways_to_one_state_is_judged_whole`.
