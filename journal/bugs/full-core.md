# `full-core`

Partly mended. If a player has a rare step of over 20 ms, its worker's other players get replies after more than 20 ms. Players who fill a core with shorter steps now take turns.

## How it showed

It is what [`slow-step`](slow-step.md) left. With five steps of 1.9 ms in every pass, a neighbour whose own step is cheap waits 28.5 ms for each reply.

## Cause

Each of those steps is within its allowance, so it counts as load. Long calls may take 20 ms of a pass, and a reply waits for three passes: the one in which its input arrives, the one that steps it, and the one that hears of its commit.

## The first attempt

Long calls were given 4 ms of a pass, and no step beyond that. The neighbour was then on time, but the costly players no longer kept up with the clock, and nor did the honest players of a costly game after a takeover.
One of ten slow players was not quarantined in time either. Three tests failed, so it was undone: an input that finds no time is dropped until its client sends it again, and the first in the queue take the whole budget.

A lower allowance only raises the number of players that it takes, and would quarantine honest ones.

## Fix

Once long calls have taken 1.5 ms of a pass, the packets of players whose steps have lately been long are kept, unopened, for the next passes (`crates/node/src/worker/turns.rs`). Those follow without a sleep.
Cheap inputs, acks and replies go in between. A packet that has waited 20 ms is handled at once, so a worker that is short of CPU still shows that to its controller.

With real servers, and players whose steps take 1 ms on one worker, a cheap neighbour waited as follows. Each build ran twice, in turn, for 500 inputs, on four shared cores.

| Costly players | Build | Median, ms | 99th percentile, ms | Late |
| --- | --- | --- | --- | --- |
| 9 | Before | 9.8, 10.0 | 19.7, 20.0 | 1, 8 |
| 9 | After | 6.6, 5.6 | 8.0, 7.5 | 0, 0 |
| 10, which is more than a core | Before | 96, 91 | 158, 132 | all |
| 10 | After | 96, 85 | 154, 151 | nearly all |

## Tests

In `crates/node/tests/behaviour/slow_steps.rs`, on clocks that move by hand. In `players_who_fill_a_core_within_their_allowance_make_no_neighbour_late`, the wait fell from 25.2 to 7.6 ms.
That test used to make one pass for each tick, in which no worker could both keep up and be on time. Its passes now follow each other as a server's do, and it also checks that everybody keeps up.
`players_who_fill_a_core_within_their_allowance_cost_nobody_an_input_even_in_a_crash` is unchanged.

The wait in `players_who_fill_a_core_with_several_inputs_in_each_packet_make_no_neighbour_late` fell only from 40 to 30 ms, until [a packet could take several turns](#several-inputs-in-a-packet).

## Cost

A costly player's input can wait 20 ms longer, and a costly game makes more and shorter passes.

## The attack

A second reader found two faults in the fix, and one more case of the bug. Each has a test in `slow_steps.rs`.

| Case | What happened | Now |
| --- | --- | --- |
| The worker is stopped for 2 ms in one step of five, and all steps are cheap | A player seemed costly, and then cheap while a packet of its own was kept. Its next packet overtook that one, which was dropped as a replay: 869 of 3,600 packets, where none had been before the fix | Mended. A packet that is not kept first has those of its session handled. `no_packet_overtakes_one_of_the_same_player_that_waits_for_its_turn` |
| Five players spend 3.8 ms on every second step | Each long step followed a cheap one, and so took no turn. The neighbour waited 27 ms | Mended: 15 ms. A player that has spent long on a step is costly until it has made no long call for a second. `players_who_fill_a_core_with_every_second_step_make_no_neighbour_late` |
| One player spends 38 ms on one step of twenty | That is within its allowance, and the neighbour waits 38 ms | Open. `a_player_who_spends_its_allowance_on_a_few_very_long_steps_makes_no_neighbour_late` is expected to fail |

The cost is that an honest player with two long steps in a second takes turns for a second more. These mends were measured only on clocks that move by hand.

The rest held, by a reading. At most 256 packets are kept, and none beyond the first pass that begins 20 ms later. Carried packets take turns too. One that is kept across a handover or a drain meets what a late one would.
A flood of forged packets that name a costly player ends the turns early, which is no worse than having none.

A third reader found no fault in those two mends, by a reading alone. A kept packet always has a slot, so a Join, which has none, releases nothing out of turn.

## Several inputs in a packet

A turn was a whole packet. Now a packet's steps stop once the turn is over, and the packet goes to the end of the queue. Its next turn opens it again, and steps whatever is still new in it (`inputs::resume_packet`).
So no opened input is kept. After a goodbye, a new login, a stall or a handover, the rest is dropped as a lost packet would be.

A session's next packet first has the last one finished at once, so a worker that is short of CPU still shows that. A packet that is cut gets two replies.
The test above was expected to fail, and passes unchanged. `costly_players_with_several_inputs_in_each_packet_lose_none_even_in_a_crash` guards the new path. Both run on clocks that move by hand.

## What is left

`a_player_who_spends_its_allowance_on_a_few_very_long_steps_makes_no_neighbour_late` is expected to fail. A step is a call on the worker's own thread, so no turn can cut it short. Neither way round that was built:

| Option | Why not |
| --- | --- |
| Quarantine a player for one step of over 20 ms, or for a few | A virtual machine may charge its own pause to the thread. An honest player of a game with a rare costly step would also be barred until an operator acts, which is worse than a late reply |
| Step such a player on another thread | Each command, read, snapshot and handover of that session would have to wait for the step. And the first long step of each player would still come unforeseen |

Steps that need more than the core make everybody late, as any shortage of CPU does.
