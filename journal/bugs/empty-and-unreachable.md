# `empty-and-unreachable`

Mended. Logins hung for good at a server that had no players and could not be reached.

## How it showed

One server's players' port was blocked before anybody played. About 20 logins of 100 got neither a state nor a refusal.

## Cause

Only a connected session can complain. A login is just sent back to the leader.

## Fix

A client whose leader has not answered for 250 ms says so in its Join, and [a follower carries it](../decisions/carrying.md).

## Tests

`a_login_gets_in_although_its_leader_has_no_players_and_cannot_be_reached` and `one_follower_within_reach_is_enough_to_log_in_and_play`, in `crates/node/tests/behaviour/carrying.rs`.

## The attack

It found [two holes in carrying](../decisions/carrying.md#the-attack), which are mended, and no long pause.

## Cost

Such a login takes about half a second longer. Clients and relays must be rebuilt to get this.
