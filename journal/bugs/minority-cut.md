# `minority-cut`

Mended. A minority of players that was cut off from its owner waited for good.

## How it showed

The link between one server and a quarter of the players failed for 8 s. They paused for 8.2 s, though they reached both followers.

## Cause

A worker steps aside only if more players complain than are content, since otherwise any cheat could move shards.

## Fix

[A follower carries their packets](../decisions/carrying.md), and no shard moves.

## Tests

`a_player_who_alone_cannot_reach_its_leader_plays_on` and its neighbours in `crates/node/tests/behaviour/carrying.rs`, and the simulator's fault `cut-some-players`.

## The attack

It found [two holes in carrying](../decisions/carrying.md#the-attack), which are mended, and no long pause.

## Cost

A pause of about 200 ms, and then one more hop each way. Clients and relays must be rebuilt to get this, and [the others take longer](uncarried-minority.md).
