# `nested-prefix`

Mended. If one cluster's `coordinator.prefix` began with another's, the outer one could lose failover, or refuse to start.

## How it showed

A tester, a model, found it with real processes. It takes only operators' acts. Two clusters share an etcd, one's `coordinator.prefix` begins with the other's, and a server of the inner one is retired.

The live cluster had the default `surefoot/`, and a staging cluster had `surefoot/staging/`. Within 12 s of a retirement in staging, every live server gave etcd up for good, with "etcd has lost `staging/barrier/13.0`". One crash then stopped a quarter of the players, and the server's return did not help. With `--restart` the inner prefix is `surefoot/cluster-2/`. After an orderly stop, all four live servers then refused to start, and said that the coordinator lacks a write.

Runs that showed it: 3 of 3, and 0 of 3 with the prefix `staging/`. With `--restart`, 2 of 2, and 0 of 1.

## Cause

Every key under the prefix was followed. When the other cluster deleted its spent keys, this one took that for a loss of writes.

## Fix

A key that is one of a cluster's with something before it never enters the mirror (`coordinator/src/keys.rs`). Such keys in a server's file of seen versions are ignored.

## Elsewhere

That covers snapshots and watches, and prefixes such as `world1` and `world10`. A kind of key [was later forgotten](nested-prefix-admitted.md), which is no longer possible.

## Tests

`a_cluster_whose_prefix_begins_with_ours_is_ignored`, in `crates/coordinator/tests/kv/etcd.rs`.

## Cost

None.
