# Every server said that all was saved, though a dead leader's shards wrote nothing

Mended. A stopping server answers for every replica that it holds, and exits with 4 unless each one's players are in the store or with a leader that goes on.

## How it showed

etcd's data was lost, one server of five crashed, and the others got SIGTERM. Each logged that all of its players were in the store or with another server, and exited with 0.
After the guide's steps, 6 and 10 of 40 players were gone, though two of those servers had held each of them.

## Cause

A worker counted only the shards that it led, and the exit code ignored even that count.

## Fix

A follower cannot write to the store, since it does not know what is committed. So a closed one asks its leader (`replica/closing.rs`), who answers that the shard goes on without it, or how many players are still unwritten.
With no answer, all the replica's players count as left behind. A closed leader also reports unasked, and the follower remembers a fingerprint of the players' versions at the moment when the store had them all.

The last of several servers to stop had no follower, so it could commit nothing and write nobody. Now a leader whose last follower closes stops time and writes every player, and that follower waits for it.
A closed shard no longer takes goodbyes, which changed players after they were written.

## Tests

The node's tests in `stopping.rs`, first of all `the_followers_of_a_dead_leader_leave_its_players_behind`. With real processes, `an_orderly_stop_says_whether_every_player_was_saved` and `servers_that_stop_one_after_another_save_every_player`.

## Cost

Three messages between servers. A stop takes 150 ms longer, or 4 s if a leader is silent. A restart of a shard's only follower writes all of its players.
The verdict errs towards 4: a server that has restarted into a stalled shard cannot know that its players were written earlier.

## The attack

Somebody else tried to break this with real processes under 64 players, and could not. Every exit code was 0 in 24 rolling restarts, in stops of three to five servers in turn, and in stops of five at gaps of 0 to 1.2 s.

With etcd gone, four servers that stopped together exited with 0, and the store had every player. When they stopped in turn, or one had crashed, some exited with 4, and when in turn the store did lack players.
A crashed server that got SIGTERM 30 ms to 1 s after its restart exited with 4. At 10 ms the signal ended it.
