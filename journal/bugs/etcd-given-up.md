# `etcd-given-up`: an etcd that had once come up empty was not used again

Mended. An empty etcd is skipped, and used again once it has every version that the server has seen.

## How it showed

etcd's only member started on an empty directory, and later on its own again. A new connection found every record, and the old one refused every write. So there was no failover until the servers restarted.

## Cause

An etcd that lacked a write was [given up](empty-etcd-member.md#what-is-left) for good, whatever it held.

## Fix

An etcd that holds no record is treated as one that is away: nothing is read from it or written to it, and it is dialled again. Each new connection checks every version, as it always did.

One that has records and lacks a write is still given up for good. Other servers may be running on it, and their writes could raise its versions to where they were. No server runs on an empty one, since the store refuses it.

A server that starts on an empty coordinator now says so. It used to blame `store.url` and another cluster.

## Tests

In `crates/coordinator/tests/kv/etcd.rs`: `an_etcd_that_came_up_empty_is_used_again_once_it_has_its_data_back` and `an_empty_etcd_in_the_place_of_the_only_member_is_given_up_once_somebody_fills_it`.
The second replaces a test that required the empty one to be given up. Both check that it is not used, and stays empty.

## Cost

None.

## The attack

**An emptied etcd was believed once others had filled it up to the same versions.** A new cluster uses the old one's keys, so a server that was cut off meanwhile could have taken that cluster's map for its own. The test that replaced the old one wrote another key, and so missed this.
A key that has the version which we know, and another value, now counts as lost. That also catches a restored copy whose versions have been raised to ours. `an_empty_etcd_is_given_up_though_others_fill_it_up_to_the_same_versions` failed first.

A key at a higher version cannot be checked in this way. So a server that looks again only when every key that differs has passed its own version still notices nothing here, as one that never saw the empty etcd never could.
The reproduction of [`empty-etcd-member`](empty-etcd-member.md) is still right.

A second reader looked for a sound etcd that this would give up, and found none: all that a server knows of a key came from etcd, with etcd's own version, and a member of another cluster is skipped first.
