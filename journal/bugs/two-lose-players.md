# `two-lose-players`

Mended. When two servers lost their players, only one handed over, and the players of the other waited.

## How it showed

Two servers of six lost their players for 8 s. Those of the second paused for all of it.

## Cause

`SharedTrouble` in `crates/node/src/health/ejection.rs` blames the players as soon as two servers are complained of.

## Fix

[Followers carry the packets](../decisions/carrying.md) of both. It is still true that only one may hand over, but no player waits for that.

## Tests

`the_players_of_two_servers_of_six_that_they_cannot_reach_play_on`, in `testing/end-to-end/server/carrying.rs`, and the simulator's fault `cut-players-from-two`.

## The attack

It found [two holes in carrying](../decisions/carrying.md#the-attack), which are mended, and no long pause.

## Cost

The players of the second server stay carried while the cut lasts. Clients and relays must be rebuilt to get this.
