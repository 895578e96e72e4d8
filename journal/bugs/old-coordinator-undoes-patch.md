# A coordinator from before a patch brought the old build back

Mended. No server starts on a store that has had a patch which the coordinator lacks.

## How it showed

A tester, a model, put back a coordinator from before a patch, and started version 2 on empty disks. Each server became the staged version 1, and `accept-loss` succeeded.
The ten players who had played version 2 could not log in, and the others did not learn a confirmed fact.

## Cause

`check_owner` ignores the store's game if the IDs agree, so that the store may lag. That let it lead too.

## Fix

`check_no_patch_is_forgotten` refuses a store whose game differs from an open world's, and has a higher version or a later [stamp](late-patch-stamps-store.md). The stamp covers a patch that kept the version.
The check is made at a server's start, before a run of the store is listed, before an operator's word vouches for the coordinator, and by `adopt-store`. The way on is etcd's latest data, or a new cluster on the store.

A server that starts while the store is away cannot make the check, and nor can a word that is given then.

## Test

`no_server_starts_on_a_coordinator_from_before_the_stores_last_patch`, in `testing/end-to-end/server/patched_stores.rs`.
