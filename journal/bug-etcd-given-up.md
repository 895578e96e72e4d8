# `etcd-given-up`: an etcd that has once come up empty is not used again

Open. If all of etcd's members come up empty, or most do under the old cluster's ID, there is no failover until the servers restart, even after etcd has its data back.

## How it shows

etcd's only member starts on an empty directory, and later on its own again. A new connection finds every record, and the old one refuses every write.

## Cause

An etcd that lacks a write is [given up](bug-empty-etcd-member.md#what-is-left), and nothing looks at it again but to object.

The next thing to try is to resume once it has the old cluster's ID and every version that the server has seen, which is what a restart checks.

## Tests

`an_etcd_that_came_up_empty_is_used_again_once_it_has_its_data_back`, in `crates/coordinator/tests/kv/etcd.rs`, is expected to fail.
