# `save-disks` called a store the latest that lacked confirmed facts

Mended. The command compares the facts' position on the disks with the store's, before and after the adoption.

## How it showed

A tester, a model, lost etcd's data, and left the database without one confirmed change of facts. `save-disks` said that the store had every write, and the new cluster served a deleted bridge.

## Cause

The store's `Description` had only the shards' serials, so each tool had to remember the facts by itself. This is [`rescue-on-old-store`](rescue-on-old-store.md) again.

## Fix

`Description` has the position of the log of facts. `LastWrites::lack`, in `crates/node/src/store/writes.rs`, is the one comparison of a store with what is known to be confirmed, for `save-disks` and for `accept-store-loss`.
`adopt-store` notes both kinds of write in the coordinator. A disk whose note of the facts cannot be read is refused.

`surefoot store` gives the position in a call that it had already, so `patch` can still read the description of an earlier release's store.

## Tests

`disks_tell_of_lost_facts_before_and_after_an_adoption`, with `disks_take_a_store_with_every_fact_for_the_latest` as its control, in `games/puck/bin/tests/tools/`, on both stores.

## Cost

After an adoption by an earlier release, which noted no position, disks that know of facts need `--accept-store-loss`. Each description of the store takes one more round trip.
