# `only-visit`: a player of whom a loss leaves nothing is not told

Mended. After a loss, whoever seems new is told, unless its token says that its account is younger. [The last section](#the-second-fix-tell-whoever-seems-new) has that fix. The others describe the first, of which only the first login's row is left.

## How it showed

A player's first visit ended before it was written to the store, and every replica was lost. After `accept-loss` it logged in with a new client, started afresh, and got no `ProgressLost`.

## Cause

The cluster held just what it would hold had that player never come: see [`offline-not-told`](offline-not-told.md#what-is-left).

## Fix

A first login is welcomed only once the store has a row with a state for that player. The next era then finds the row, and tells the player as it tells any other.
That also holds for a player whom a command has made, and for one who starts anew after a deletion. `Session::is_newcomer` is replicated, so a failover neither lets such a login through nor holds up anybody else's.

The login hurries the shard's next write, and goes on when that is confirmed. The player takes no place among the sessions until then, and its time does not run.

**A shard's replicas remember its last 4,096 newcomers,** until they are deleted. If one of those seems to log in for the first time again, the store has lost it, and it is told. With 256 shards that covers about the last million.

The later login showed that the credit in a first state could be a few ticks old on a quiet shard, which set the client's pace back by as much. The clock is now logged while anybody waits for a first state.

## Tests

In the node's `offline.rs`: `a_player_whose_only_visit_is_erased_by_an_accepted_loss_is_told` and `a_first_visit_begins_only_once_the_store_knows_of_it`.
For the list: `a_player_whose_only_visit_is_lost_by_the_store_is_told`, which was expected to fail, and `of_those_whom_an_old_store_lacks_only_they_who_had_played_are_told`.

Some tests took it for granted that a player who has never left has no row. They now allow for those rows, with the same assertions about all others: one each in the node's `damage.rs` and `deletion.rs`, four in its `store.rs`,
and `an_old_copy_of_the_store_is_refused_until_its_loss_is_accepted`, whose two players now log in before the copy. `no_filler_is_made_while_a_players_packets_may_be_waiting_in_the_queue` depended on how long the first logins took, and now starts at the same point of an interval as before.

## Cost

- A first login takes one commit of the log and one of the store longer, and adds a row's write.
- New players wait while the store answers reads but saves nobody, as when it is `not_saving` or `behind`. They used to be let in.
- A first login that is refused at the last moment, for lack of room, leaves a player at `spawn`.
- A copy of the store that lacks a first login is `behind` for that shard, as for any other write.
- A row has one more flag in its spare bits.
- Each replica and snapshot has up to 32 KB of IDs.

## What is left

The store goes back to a copy from before a player's first login, and the list has lost that player too: with the replicas, or by its age. The node's `known_issues::a_player_whose_only_visit_is_lost_by_the_store_and_every_replica_is_told` is expected to fail.

Nothing in the cluster then names the player, so it gets the answer that a new one gets. To tell every player whom the store lacks would tell each new one, for ever, of a loss that it never had, and a summary that is smaller than the list would tell some.
A whole list grows with the offline players, which memory, snapshots and etcd must not. A longer one only moves the limit. A backend can tell: it has an account that has played, and the player's read gives 404.

## The attack

Nothing broke. In [the random histories of `just-left`](just-left.md#the-attack), each of 447 new players who had been shown a state, and came back after the loss, was told of it.

With real processes, 300 new players joined 300 others within a second. The slowest login took 44 ms, and 375 ms if the busiest server was killed in the middle. If the store froze for 3 s, all were in within 64 ms of its return.
The same storm on PostgreSQL kept T5 too. No storm was run beyond the cluster's room, nor while a standby was lost, when new players wait for about 5 s.

### The attack on the list

Nothing broke, by a reading for a loss that is told falsely. A login raises the row's version, so no sound store gives a listed player back as new, and a deletion takes it off the list through the log.
One case is left, and was not run: a salvaged replica that lacks a deletion still lists the player, who is then told of that shard's loss although it starts anew.
That is no false answer. It takes an accepted loss in that shard since the player's last visit, and `ProgressLost` says just that, and that the state may not follow from that visit. [Players who lost nothing are told too](offline-not-told.md#cost).
[A slow etcd kept first logins waiting](unrecorded-write.md#the-attack-on-the-fix), which is mended.

## Is a fix left?

None within the cluster: once the store and the replicas have both forgotten a player, it holds the same bytes as if that player had never come.

Only a backend that keeps its own record of who has played can tell. It can do that today: a read of such a player, before its token is issued, finds nobody.
A field for that word in the request for a token would only move the same test into the cluster, so it has not been built.

## The second fix: tell whoever seems new

The argument above was wrong. `ProgressLost` says that the state *may* not follow from the last visit, and players who lost nothing get it already. So it is no false answer to tell a new player, only a needless one, and the backend can prevent that.

In a shard that has had a loss, every first login since a spawn is told. The list of newcomers is deleted.
`/v1/tokens` takes `created_unix_ms`, and sets a bit in the token if that is later than the shard's last loss. The leader believes the bit only if the token is later than that loss too, since a token can outlast a further loss.

- **A bit, and not the date.** A date would have lengthened the token, and broken backends that make their own. The top bit of the date of issue was free: a token with it set was never valid.
- **Eras are dates** by whole seconds, and clocks may differ by one, so "later" means by two seconds.
- **A server that has no current map sets no bit.** Nor does a date in the future, which is what microseconds look like.
- **A deleted player who starts anew is told too.** A first draft spared it. But an old store can hold the tombstone and lack the second life, and nothing shows that. The second draft told it after every deletion, for ever, which the check of the promises found. It is now told only if it has not logged in since the loss.

`a_player_whose_only_visit_is_lost_by_the_store_and_every_replica_is_told` was expected to fail, and passes. `after_a_loss_a_newcomer_is_told_unless_its_account_is_younger` uses real servers.

**Cost.** A studio that sends no date, and has once had a loss or a restore, tells every new player of it for ever.
