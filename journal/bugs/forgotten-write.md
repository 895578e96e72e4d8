# With every disk gone, an old dump of the store was believed

Mended. The coordinator keeps each shard's last write too, and no message vouches for writes that nobody remembers.

## How it showed

Every server lost its disk, the database went back to a dump, and etcd survived. After `accept-loss`, 40 of 40 offline players had gone back, and the store was `ready`.
`accept-store-loss` said: "The player store has every write that it confirmed."

## Cause

Only a shard's replicas held the serial of its last write. They also logged it only if somebody was evicted, so nobody noticed the loss of a save of online players.

## Fix

A leader logs every confirmed write of players. Once a second, each server records its shards' last writes in the coordinator, if there is a new one. Every request to the store names the later of the replica's serial and the coordinator's.
So a salvaged shard finds an old copy `behind`, and `merge-store` or `accept-store-loss` goes on from there.

The serials are not in the placements, whose every change is a compare-and-set that a takeover could lose. They come from the leaders and not from the store, which may show a commit that it never confirmed.

`accept-store-loss` now says that the store has what the shards and the coordinator remember, and what that leaves out.

## Tests

`a_lost_write_is_noticed_though_every_replica_is_lost_too` loses only saves of online players. `an_old_copy_is_refused_though_every_server_has_lost_its_disk` has real processes, and follows the way back to its end. Both fail if the coordinator's serial is ignored.
The simulator hands out these records in the runs in which the store may go back.

## Cost

Each server that saves players writes one key a second, which every server and relay watches. A write of online players adds one small entry to the log.

## What is left

This is how it stood after this fix. [`unrecorded-write`](unrecorded-write.md) has since narrowed it, and says what is left now.

A write is forgotten if the store loses it, every replica that logged it is lost, and the coordinator never had it: it came in the last second, or while the coordinator was away, or the coordinator's data is lost too.
Every party that is left then holds exactly what it would hold had the disaster come just before that write, so nothing can tell the two histories apart.

To wait for the coordinator before each eviction would not help. The write is confirmed before anybody can record it, and the players were in replicas that are lost in either history. Those shards begin a new era in any case, by `accept-loss` or `adopt-store`.

## The attack

**The writes of an orderly stop were never recorded,** since the servers exited before the next second's record. We stopped a cluster with 60 players online, emptied its disks, and restored a dump from before their visit.
After `accept-loss` the store was `ready`, and all 60 had gone back.

A stopping server now records the last writes of all its replicas while its disks sync, and waits up to 4 s for a coordinator that it can reach. The same steps then give `behind`, on both kinds of store.
`the_writes_of_an_orderly_stop_are_recorded_in_the_coordinator` fails without that.
