# `only-visit`: a player of whom a loss leaves nothing is not told

Partly mended. A player whose only visit `accept-loss` erases is now told. One whose only visit the store itself loses is still taken for new.

## How it showed

A player's first visit ended before it was written to the store, and every replica was lost. After `accept-loss` it logged in with a new client, started afresh, and got no `ProgressLost`.

## Cause

The cluster held just what it would hold had that player never come: see [`offline-not-told`](bug-offline-not-told.md#what-is-left).

## Fix

A first login is welcomed only once the store has a row with a state for that player. The next era then finds the row, and tells the player as it tells any other.
That also holds for a player whom a command has made, and for one who starts anew after a deletion. `Session::is_newcomer` is replicated, so a failover neither lets such a login through nor holds up anybody else's.

The login hurries the shard's next write, and goes on when that is confirmed. The player takes no place among the sessions until then, and its time does not run.

The later login showed that the credit in a first state could be a few ticks old on a quiet shard, which set the client's pace back by as much. The clock is now logged while anybody waits for a first state.

## Tests

In the node's `offline.rs`: `a_player_whose_only_visit_is_erased_by_an_accepted_loss_is_told` and `a_first_visit_begins_only_once_the_store_knows_of_it`.

Some tests took it for granted that a player who has never left has no row. They now allow for those rows, with the same assertions about all others: one each in the node's `damage.rs` and `deletion.rs`, four in its `store.rs`,
and `an_old_copy_of_the_store_is_refused_until_its_loss_is_accepted`, whose two players now log in before the copy. `no_filler_is_made_while_a_players_packets_may_be_waiting_in_the_queue` depended on how long the first logins took, and now starts at the same point of an interval as before.

## Cost

- A first login takes one commit of the log and one of the store longer, and adds a row's write.
- New players wait while the store answers reads but saves nobody, as when it is `not_saving` or `behind`. They used to be let in.
- A first login that is refused at the last moment, for lack of room, leaves a player at `spawn`.
- A copy of the store that lacks a first login is `behind` for that shard, as for any other write.
- A row has one more flag in its spare bits.

## What is left

The store goes back to a copy from before a player's first login, or is replaced by an empty one, after the player has left memory. The node's `known_issues::a_player_whose_only_visit_is_lost_by_the_store_is_told` is expected to fail.

The store is the only list of players that the cluster has. To tell every player whom it lacks would tell each new one, for ever, of a loss that it never had. A second list on the replicas would put every offline player
back into each snapshot, and one in etcd would stop first logins while that is down. Either can be lost with the store. A backend can tell: it has an account that has played, and the player's read gives 404.

## The attack

Nothing broke. In [the random histories of `just-left`](bug-just-left.md#the-attack), each of 447 new players who had been shown a state, and came back after the loss, was told of it.

With real processes, 300 new players joined 300 others within a second. The slowest login took 44 ms, and 375 ms if the busiest server was killed in the middle. If the store froze for 3 s, all were in within 64 ms of its return.
The same storm on PostgreSQL kept T5 too. No storm was run beyond the cluster's room, nor while a standby was lost, when new players wait for about 5 s.
