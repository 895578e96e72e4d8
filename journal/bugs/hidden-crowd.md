# `hidden-crowd`: a view omitted visible players beyond a hidden crowd

Mended. A search that gives up goes on in later views.

## How it showed

Among 20,000 hidden players, a watcher was shown none of five visible ones, for as long as it looked. Instances or teams that share a place do that.

## Cause

A search has a budget of about 1,800 hidden players, so that the game's `may_see` cannot hold up a view server. Each view began at the same place.

## Fix

If the search gives up, it also tries whoever was in the last view, and the next stretch of all players by rising ID: up to 1,800 more hidden ones, or 16,384 in all. Each is put to `may_see` again in every view, so nobody is shown by an old answer.

**The first try** went on by a player's rank in the order of the k-d tree, which needs no second index. It missed one of five players after three whole sweeps. The tree is rebuilt every 50 ms, and in an even crowd its axes change at random, so ranks do not last. IDs do.

## Tests

`visible_players_beyond_a_hidden_crowd_come_into_view_and_stay` and `a_player_found_beyond_a_hidden_crowd_is_not_sent_once_it_hides` failed first.

## Cost

None for a search that ends within its budget. One that does not costs about twice as much, and the first such search sorts the snapshot's IDs. Neither was timed.
