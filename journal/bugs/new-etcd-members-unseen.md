# `new-etcd-members-unseen`

Mended. Servers never learnt of new members of etcd. When those that they knew were gone, there was no failover.

## How it showed

A tester, a model, found it with real processes. It takes a `coordinator.etcd` that lists one member, an operator who replaces or adds members by etcd's own procedure, and then two crashes 11 s apart.

The two unlisted members were replaced, one at a time, at new addresses. etcd was healthy, and every shard was `protected`. The listed member then crashed. etcd still took writes, but every shard became `unprotected`. After a server's crash, 4 to 11 of 24 players stood still for the rest of the run. With `--grow`, etcd grew from one member to three, with the same end.

Runs that showed it: 3 of 3, and 0 of 2 if the replacements keep their addresses. With `--grow`, 2 of 2, and 0 of 1.

## Cause

`find_unlisted` asked for the members once, at the start, and compared only their number with the list's.

## Fix

Servers ask every 2 s, and match members by ID or URL (`coordinator/src/etcd/discovery.rs`). They stop dialling an unlisted member that etcd has removed.

## Elsewhere

A full list learns of a replacement too, and a member that never started hides no other. A listed URL that has not answered may be another name for a member, so it stands for one during a server's first 30 s. A server that starts still needs one listed member.

## Tests

`members_that_are_added_later_are_followed`, in `crates/coordinator/tests/kv/etcd.rs`.

## Cost

One more call to etcd every 2 s for each server.
