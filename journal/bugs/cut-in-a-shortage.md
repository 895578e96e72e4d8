# `cut-in-a-shortage`

Mended. A worker that had slowed its players down ignored their complaints.

## How it showed

With every server at 75% of its bandwidth, one server's replies stopped reaching its players. They paused for 3 s in one run, and for the whole cut in another.

## Cause

`Ejection::weigh_complaints` believes no complaint while the level of overload is above 0.

## Fix

It still keeps its shards, since a move would only pass the overload on. [Followers carry the packets](../decisions/carrying.md), also those of relays.

## Tests

`players_who_cannot_reach_a_leader_play_on_while_all_servers_are_short_of_time` and `a_relay_goes_round_a_leader_that_it_cannot_reach_and_then_back`, in `crates/node/tests/behaviour/carrying.rs`.

## The attack

It found [two holes in carrying](../decisions/carrying.md#the-attack), which are mended, and no long pause.

## Cost

Carried packets cross the network twice, while it may be short already. Clients and relays must be rebuilt to get this.
