# `many-kicks-forget-key`: a late copy of a kick acts again

Open. A shard remembers only its last 1,024 kicks and releases, whatever their deadlines. After so many, a copy of a kick ends the connection of a player who has come back since.

A model found it by reading, while it mended [`late-copy-outlives-key`](late-copy-outlives-key.md). Another showed it on real workers in memory, and not with real processes. By reading, a late release acts again too.

## Cause

`DoneActs`, in `crates/node/src/state/done_acts.rs`, drops keys by their count, and is told no deadline. The server that takes the copy gives it the present date, so it does not look older than the player's last kick. No mend has been tried.

## Test

`a_late_copy_of_a_kick_is_known_after_over_a_thousand_others`, in `crates/node/tests/behaviour/late_copies.rs`, is expected to fail. The copy comes within 10 s. The player plays on after 1,000 other kicks, and is kicked after 1,100.
