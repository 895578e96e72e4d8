# `nested-prefix-admitted`

Mended. A cluster gave etcd up when another, whose prefix began with its own and which had used `admit_build`, was removed.

A tester, a model, found it with real processes.

## How it showed

A live cluster had the prefix `surefoot/`, and a staging cluster had `surefoot/staging/`. Staging admitted a build, and was later stopped, and its keys were removed. The live cluster took that for a loss of writes. One crash then stopped a quarter of its players. That showed in 4 runs of 4.

## Cause

The fix of [`nested-prefix`](nested-prefix.md) knew another cluster's keys by a list of kinds that was kept by hand. `admitted/open` came later, and nobody added it.

## Fix

A record can now be written only under a `Key`, and only the list of kinds makes one (`coordinator/src/keys.rs`). So a kind that is missing from the list does not compile.

The other cluster may run a later release, with kinds that this one has never heard of. Any key with a second slash therefore counts as another cluster's, unless it begins with one of our kinds. Our first two versions of that rule forgot `floors/2/0` and `writes/0/0`, which earlier releases wrote. `spent_keys_are_deleted_and_that_is_no_loss` caught the one, and the stored sample of `f130a716` the other.

## What is left

A later release's new kind is taken for ours if the other prefix adds no slash, as with `world1` and `world10`. End each prefix with a slash.

## Tests

`a_nested_cluster_that_has_admitted_a_build_can_be_removed`, in `crates/coordinator/tests/kv/etcd.rs`, failed first. A test in `keys.rs` tries every kind.

## Cost

None.
