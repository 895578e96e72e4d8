# Bringing the later copy of the store back erased other shards' writes

Mended. No shard saves players while any finds the store `behind`, and `merge-store` joins two copies with no loss.

## How it showed

An old dump was restored, and lacked one write of one shard. Fifty-eight players of other shards then played and left. The guide and `status` said to bring the later copy back.
After that, 26 shards were behind, and all 58 players had lost confirmed progress.

## Cause

Each shard judges the store alone. Those that missed nothing went on evicting players into the old copy, so each copy had writes that the other lacked. Our advice overwrote one of them.

## Fix

**The hold.** While any live worker's gossip says `behind`, the other shards take no write, and evict nobody for one that was under way (`is_held` in `serve/eviction.rs`). They still read.

That only narrows the fork. A shard probes every 2 s, and one with no leader not at all. With real processes on PostgreSQL, 23 to 27 of 32 shards wrote to the old copy before the hold began, in three runs that aimed at that gap.

**The merge.** A copy takes a shard's write only if it has everything that the shard relies on. So each shard is whole in the copy where its serial is higher, and `surefoot merge-store` takes it from there.
It copies page by page, each page only if the target's serial is unchanged, and raises the serial last. Until then the store refuses a leader that needs those rows. So the servers may run, and a merge that is cut short is repeated.

It replaces the shard, and does not keep the later row of each player. After `accept-store-loss`, the older state may have been shown in the new era, and the row that was given up would give that tick a second state.
Its statement for PostgreSQL is no stored procedure, so the schema keeps its version.

The guide, `status` and `accept-store-loss` now say to overwrite neither copy.

## Tests

- `bringing_the_later_copy_back_loses_nothing_that_was_confirmed_meanwhile`, with real processes, fails without the hold.
- `two_copies_that_each_have_writes_of_their_own_are_merged_with_no_loss` follows the guide under running servers.
- `crates/store/tests/stores/operator.rs` merges into each kind of store from the other, and compares the result with `MemoryStore::merge`.
- The simulator's operator now merges after half of the rollbacks, and no era then excuses a loss. `--story beyond --store rollbacks --offline-players 100` passed seeds 0 to 2999.

The three runs on PostgreSQL above followed [the guide](../../docs/recover/recovery.md#merge-two-copies), and lost nobody.

## Cost

One shard that is behind now stops all saving. Players who leave stay in memory, and a shard with 2,048 of them takes no more logins from the store, until an operator acts. A server that stops meanwhile leaves its players on its disk.

The protocol of `surefoot store` has a new version. Its file has not changed.

## What is left

An operator who overwrites the only copy of a write still loses it. The shard then says `behind`.

## The attack

With real processes on both kinds of store, we merged three copies with deleted players, while every shard began a new era and a server crashed. Merges were killed, repeated, run three at once, run from an earlier copy, and run into another copy first.
Nobody was lost, on PostgreSQL with `node.saved = "disk"` too.

**The hold lapsed when the shard that was behind changed hands.** Its new leader took a moment to say `behind` again, and another shard evicted a player into the old copy. The guide's second step, to dump the database, restore a later copy over it and merge the dump,
then overwrote that player's only row. An outage of the store ended the hold too.

The hold now lasts 3 s after the last such word, and through an outage. So saving resumes 3 s later after a merge. `nobody_is_saved_just_because_the_server_that_found_the_store_behind_has_fallen_silent` fails without that.
A shard that stays without a leader still says nothing, so the guide no longer restores over a database that is in use: it merges.

Under load, the old advice still loses writes. When a copy that trailed by 0.4 s was put in use, and later overwritten by the other, five shards were behind: they had written before the hold began. With a merge in its place, the store was ready.
