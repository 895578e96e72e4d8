# `stale-gossip`

Mended. Gossip that a frozen server passed on late renewed a deposed leader's lease.

## How it showed

Three servers of six were cut off, one of them frozen, and their loss was accepted. When the frozen one woke, the old leader confirmed again for 2 s: 18 or 19 commands in an era that had ended, in 4 runs of 4.

## Cause

Gossip was dated by its arrival, and the lease trusted that date. A frozen server's socket holds gossip for any length of time. The simulator struck nothing while an island lasted, so it never met this.

## Fix

A leader renews its lease only by answers to its own `AskEras`, each dated by when it asked (`Canvass` in `crates/node/src/lease.rs`). No delay on the way can make such an answer look newer than it is. This replaces the rule in [lease.md](../decisions/lease.md) that any news will do.

The simulator has a new fault, `troubled-island`: one of the island's servers is frozen from before the cut until after the loss, and other faults go on striking.

## Tests

`news_that_was_held_up_for_six_seconds_renews_no_lease`, among the node's tests. The simulator's `an_island_stops_whatever_else_strikes_while_it_lasts` fails at seed 24 with the old rule, which is kept as the planted bug `lease-renewed-by-gossip`.

## Cost

Each worker that leads asks every member about twice a second. Without the coordinator, a leader needs direct links to a majority of the members, where gossip through others used to do.

## The attack

A second reader read every path that renews a lease. Each is dated by when its question was asked, so a delay only shortens the lease. Nothing was found, and nothing more was run.
