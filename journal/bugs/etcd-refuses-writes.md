# `etcd-refuses-writes`: an etcd that is full, or may only be read, is called reachable

Mended.

## How it showed

By reading: the probe was a read, and a refused write was logged only at debug level. The status would have said `protected` while no failover could happen.
etcd 3.4 hid this, because nested transactions escape its quota and its permissions. etcd 3.7.5 refuses them.

## Fix

Each server [probes with a write](../decisions/vouching.md#refused-writes). After 2 s of refusals the coordinator is not reachable, the log has an error with etcd's reason, and the status gives the same.

## Tests

In the coordinator, `an_etcd_that_refuses_writes_is_not_reachable_though_nobody_writes` on any etcd, and two tests of the quota and the permissions, which meet a refusal on 3.7.

## Cost

One small Raft entry a second from each server.
