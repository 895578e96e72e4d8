# `handed-to-unreachable`

Mended. Players who were moved to a server that they could not reach waited for 10 s, or for good.

## How it showed

They paused for all 19 s that were left of the run, and that server stayed `fit`.

## Cause

Damping ignores their complaints for 10 s, but their connections were closed after 5 s. From then on they could only log in, which [is no complaint](empty-and-unreachable.md).

## Fix

A session stays open while its player complains, which brought the pause down to 10 s. Now [a follower carries its packets](../decisions/carrying.md), whether or not the shard may move again.

A lone player in the simulator was never heard again, because its complaints had ended. One cause of that is mended too: a client took the states that tell of its fillers for answers, and so did not probe.

## Tests

`players_who_cannot_reach_their_next_leader_either_play_on` and `states_that_tell_of_fillers_do_not_hide_a_cut_on_the_way_up`, in `crates/node/tests/behaviour/carrying.rs`.

## The attack

It found [two holes in carrying](../decisions/carrying.md#the-attack), which are mended, and no long pause.

## Cost

A player who only complains keeps its place on the worker. Each new leader tries the direct path first, which costs a carried player 200 ms more. Clients and relays must be rebuilt to get this.
