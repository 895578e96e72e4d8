# An old copy of the store was believed around `save-disks`

Mended. `save-disks` refuses a store that its disks know to be an old copy, and records its own writes in the new coordinator.

## How it showed

[An attack from outside](../../reports/fresh-attack.md) followed the guide for the loss of etcd, in two ways. Each time every command exited with 0, and the new cluster said `ready`.

- The store was a copy from before the last visit of 12 players, who went back. The old disks remembered the writes that it lacked.
- The store went back to just before `save-disks`, as in a failover to a standby that is not synchronous. All 24 players lost 240 steps and a confirmed command.

## Cause

`save-disks` ignored the last write that each replica remembers, and `adopt-store` had overwritten the serials to compare it with. Its own writes were remembered by nobody.

## Fix

`adopt-store` keeps the old serials in the new coordinator, as `adopted/last`. `save-disks` compares the disks with those, or before the adoption with the store itself, when a merge is still possible.
`--accept-store-loss` goes on all the same.

It records its writes as `writes/disks` before it reports success, so the first leaders find a store that lacks them `behind`. A second run makes up for a lost first one.

## Tests

Two tests in `testing/end-to-end/server/stopping.rs` failed before: `disks_that_know_the_store_to_be_an_old_copy_say_so_before_and_after_it_is_adopted`, which also follows the way back,
and `a_store_that_loses_what_was_saved_from_disks_is_not_believed`. A third saves the disks again.

## Cost

`save-disks` now needs the new coordinator to be up.

## The attack

With real processes, the latest store was never refused: after a crash of all under load, after a failover, and after an outage of etcd. An old copy was refused before and after the adoption.

**It was still believed when the adoption had taken it from another cluster than the disks'.** Then no serials were kept under their cluster's ID, and the check was skipped. All 24 players went back, and every command exited with 0.
That happened with a copy from before the disks' cluster was itself opened, and after a second `adopt-store` with an empty coordinator.
`save-disks` now refuses what it cannot check. The cost is that a second adoption needs `--accept-store-loss` even on the latest copy.
`an_old_copy_that_was_adopted_from_another_cluster_than_the_disks_is_not_believed` failed first.

### The attack on that

**A copy from before the disks' cluster was believed if the latest had been adopted before it, with the same coordinator.** The first adoption's serials were still there, and 12 real players lost a command.
Only the last adoption's are now kept. `nor_is_one_that_was_adopted_after_the_latest_with_the_same_coordinator` failed first, and the real case is now refused.

With real processes and the embedded store, the advice led back with nothing lost in three cases:

- The new cluster served by mistake, and the guide was begun again with `--accept-store-loss`. Those who had played meanwhile kept that.
- An old copy was adopted and served from, and then the latest was restored.
- So was the latest after a copy from before the disks' cluster had been adopted.

Two refusals still give a poor reason, though neither writes anything. Before an adoption, a copy from before the disks' cluster is blamed on the clock. And an old copy that has been served from is refused only for that.
After the adoption that each asks for, `save-disks` says that the store may be an old copy. PostgreSQL was not tried.

### The attack on the last adoption's serials

With real processes, an old copy and the latest were adopted in turn, twice, with one coordinator. `save-disks` refused the old one both times and took the latest, and nothing was lost.

**The note did not say which copy it was taken from.** An old copy was adopted, refused and dumped. The latest was adopted with the same coordinator, although the advice asks for an empty one, and then the dump was put back.
`save-disks` checked the latest's serials and succeeded, and 12 real players lost a command.
The note now names the era that its adoption began, and counts only for a store in that era. `nor_is_one_that_was_adopted_before_the_latest_and_comes_back` fails without that.

## What is left

With etcd and every disk gone, nothing remembers the store's last writes, and an old copy cannot be told from the latest. That is listed under [`unrecorded-write`](unrecorded-write.md#what-is-left), whose two histories apply.
