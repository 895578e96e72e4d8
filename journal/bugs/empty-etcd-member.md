# `empty-etcd-member`: one stray member ended failover on every server

Mended.

## How it showed

One of three members ran for 3 s as a cluster of its own. Every server logged that etcd had lost a key, and never used it again. After the next crash, 8 shards got no leader.

## Cause

`open` in `crates/coordinator/src/etcd/mod.rs` took any one member's snapshot for the truth, and `keep_following` then ended the whole back end.

## Fix

Every answer of etcd names its cluster. A connection follows one cluster, and neither reads from nor writes to a member of another.

Skipping alone would hide a restore, which may have a new ID too. So another cluster is taken for the successor of ours, and checked for lost writes as before, in two cases:
it has records, and most of the listed members answer for it or none of ours answers; or it is empty, and all of them answer for it.

A server that starts has no cluster yet. If the first answer is empty, it waits up to 2 s for the other members.

## Tests

In `crates/coordinator/tests/kv/etcd.rs`: `one_member_that_comes_up_empty_does_not_end_the_use_of_the_others`, `a_new_connection_does_not_believe_a_member_that_came_up_empty`
and those of [`etcd-given-up`](etcd-given-up.md).

## Cost

The first start of a new cluster takes 2 s longer if it can reach only a minority of etcd's members.

## The attack

**The bug came back if a server started while the real members were away.** It waited its 2 s, followed the stray member, wrote its barrier there and was refused. The stray one then had a key, so every running server took it for a restored copy and gave etcd up.
Barriers no longer count as records. `a_member_that_came_up_empty_is_not_believed_for_a_barrier` failed first.

**Two stray members of three with one ID were a majority, and ended the use of etcd too.** They need not be told from an etcd that was replaced: while that is empty, it is as safe to skip it as to give it up.
The test is `two_members_that_come_up_empty_with_one_id_do_not_end_the_use_of_etcd`.

A third reader made two members stray twice, under five real servers and 60 players, and meanwhile started an old server and a new one. No running server gave etcd up, a crash after each round failed over, and the checker found no violation.
The servers that started were refused, and the old one started once etcd was mended. Their message blamed `store.url` and another cluster. It now says that the coordinator holds no cluster.

## What is left

If every member comes up empty, or most do under the old cluster's own ID, etcd counts as having lost its data. The servers [use it again once it has that back](etcd-given-up.md).
