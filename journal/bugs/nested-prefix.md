# `nested-prefix`

Open. If one cluster's `coordinator.prefix` begins with another's, the outer one can lose failover, or refuse to start.

A tester, a model, found it with real processes. It takes only operators' acts. Two clusters share an etcd, one's `coordinator.prefix` begins with the other's, and a server of the inner one is retired.

## How it shows

The live cluster had the default `surefoot/`, and a staging cluster had `surefoot/staging/`. Within 12 s of a retirement in staging, every live server gave etcd up for good, with "etcd has lost `staging/barrier/13.0`". One crash then stopped a quarter of the players, and the server's return did not help. With `--restart` the inner prefix is `surefoot/cluster-2/`. After an orderly stop, all four live servers then refused to start, and said that the coordinator lacks a write.

Runs that showed it: 3 of 3, and 0 of 3 with the prefix `staging/`. With `--restart`, 2 of 2, and 0 of 1.

## The promise

The promises are T3, "Across any single fault, the worst session pauses for 2 s at most" (docs/promises.md), and that after an orderly stop "Play resumes once the player store answers" (docs/restarting.md). The setting exists "so that clusters can share an etcd" (coordinator/src/config.rs). No page or check restricts its value.

## Cause

`Connection::range` (coordinator/src/etcd/connection.rs) follows every key under the prefix, the other cluster's too. When that cluster deletes its spent keys, `Etcd::watch` does not know them as spent, and raises `Amnesia`. `Coordinator::versions` (history.rs) keeps every key that *begins* with `cluster`, so those keys also reach the file of seen versions.

## Elsewhere

`Etcd::open` has the same test. By reading, prefixes such as `world1` and `world10` do the same.

## Proposed cure

A cure is to let only keys of the cluster's own forms into the mirror, and to match `cluster` exactly. A server could also refuse a prefix that lies within or around another cluster's.

## Test

[Its script](../../testing/reproductions/core/nested-prefix.py) is expected to fail.
