# `silent-store-vouches`

Mended. While the player store did not answer, `resume` vouched for an old copy of the coordinator, which it refuses while the store is up.

## How it showed

A reader, a model, suspected it. With real servers, etcd's data was put back, three disks were emptied and the store was killed. `resume` then reported that no shard could go on, but had vouched for the coordinator.

## Cause

`vouch` took an error from the store for no objection. So it skipped the checks for a clone, a forgotten epoch and a forgotten patch, and chose its era without the store's highest.

## Fix

Both words get 503 until the store answers. An empty store is an answer, so a cluster whose store is gone for good can still be recovered.

## Tests

`no_word_vouches_for_an_old_coordinator_while_the_store_that_knows_better_is_silent`, in `testing/end-to-end/server/going_back.rs`.

## Cost

If all of etcd restarts while a member and the store are both away, failover now waits for the store too. After a stop of all, nobody could log in without the store anyway.
