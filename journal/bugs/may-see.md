# `may-see`

Mended. A player on whom `may_see` crashes, loops or is slow is barred from views, and no view server is lost.

## How it showed

All three view servers ended in turn, and nobody was quarantined. After a loop, one stayed stuck and kept its tiles.

## Cause

`run` in `crates/server/src/view/pass.rs` catches only panics, and a view server cannot report a player.

## Fix

`crates/server/src/view/watchdog.rs` watches that thread. A call has two players, so after a failure it tries each without the other, on threads that it can abandon, and bars the one that still fails.
If neither does, it bars only the pair. It names barred players in every request for a frame, and the servers leave them out of all view servers' frames. After a crash or a loop it starts afresh in the same process, with its bars.

The player is not quarantined. That would let whoever holds the view secret stop any player, and [that secret](../../SECURITY.md) can only withhold views.

## Tests

`a_player_on_whom_may_see_crashes_costs_one_view_server`, and `only_the_player_on_whom_may_see_fails_is_barred_from_views_however_it_fails`, with real servers.

## Cost

Four stores for each call. The clients of a view server that starts afresh get no views until it has built its world again.

## The attack

A second reader tried a group of players who all crash `may_see`, with nobody else near. Every trial failed, so only one pair was barred at each fresh start. Eight such players could cost 56 starts, and 17 have more pairs than a view server keeps.
A group that was only slow was never barred.

If both players fail with every bystander and by themselves, both are now barred. For a slow call, some other player must pass first, or the game is slow for everybody.
`players_who_crash_may_see_among_themselves_cost_one_fresh_start_each_at_most` fails without that. For the slow group there is `a_group_on_whom_may_see_is_slow_is_barred_although_nobody_else_is_near`.

## What is left

A barred player plays on, unseen and blind, until an operator acts on the log's line. View servers that meet the player at the same moment, on a tile's border, each start afresh.
