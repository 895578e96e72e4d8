# `wiped-world-adopted`

Open. A client that sleeps through a wipe of its world takes over a player who has begun anew on another device, and throws that device out. It may report no loss.

It is what [`client-loops-in-new-world`](client-loops-in-new-world.md) leaves, by the reading of its fixer, a model. It was shown on real workers and clients in memory, and not with real processes.

## Cause

A player's first login dismisses nobody (`finish_login`, in crates/node/src/serve/handshake.rs), since nobody could have logged in before it. So the old client's login passes for a resumed one. If the new player is past the old tick, nothing shows the client that this is another history.

## Proposed cure

Have every login that resumes nothing dismiss the earlier ones. An old world's stamp may also be later than any of the new one's. In era 0 no login is forgotten, so give such a stamp the player's last dismissal too.
That is six lines, and needs no change of the client protocol. It was written, but taken out again, since it changes every player's first login and the simulator's tests had not finished.

## Test

`a_client_of_a_wiped_world_ends_if_its_player_has_begun_anew_elsewhere`, in `crates/node/tests/behaviour/missed_news.rs`, is expected to fail.

That change is kept in the history as commit `e3c3f6ec`. It has never been run.
