# `empty-etcd-member`

Open. One member of etcd that comes up empty ends failover on every server.

## How it showed

One of three members ran for 3 s as a cluster of its own. Every server logged that etcd had lost a key, and never used it again. After the next crash, 8 shards got no leader.

## Cause

`open` in `crates/coordinator/src/etcd/mod.rs` takes any one member's snapshot for the truth, and `keep_following` then ends the whole back end.

## Fix

None has been made yet. A member with another cluster ID should only be skipped.

## Tests

`one_member_that_comes_up_empty_does_not_end_the_use_of_the_others`, in `crates/coordinator/tests/kv/etcd.rs`, is expected to fail.
