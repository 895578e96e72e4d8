# `new-etcd-members-unseen`

Open. Servers never learn of new members of etcd. When those that they know are gone, there is no failover.

A tester, a model, found it with real processes. It takes a `coordinator.etcd` that lists one member, an operator who replaces or adds members by etcd's own procedure, and then two crashes 11 s apart.

## How it shows

The two unlisted members were replaced, one at a time, at new addresses. etcd was healthy, and every shard was `protected`. The listed member then crashed. etcd still took writes, but every shard became `unprotected`. After a server's crash, 4 to 11 of 24 players stood still for the rest of the run. With `--grow`, etcd grew from one member to three, with the same end.

Runs that showed it: 3 of 3, and 0 of 2 if the replacements keep their addresses. With `--grow`, 2 of 2, and 0 of 1.

## The promise

"If the list is shorter than etcd's own, they also use the client URLs that the other members advertise", and the crash of a member of etcd needs "Nobody" (`docs/etcd.md`). Also T3.

## Cause

`find_unlisted` in `coordinator/src/etcd/mod.rs` asks for the members once, at the start, and keeps them in a `OnceLock`.

## Elsewhere

By reading, a full list of three never learns of a replacement, even after a restart, since `are_missing` compares only the counts. The runbook has the operator replace a lost zone's member, and says nothing of the servers' list. One member that was added and never started also keeps that function from finding any.

## Proposed cure

Read the list of members again every few seconds, and match them by their IDs. A server that follows too few members to outlive the loss of one should say so.

## Test

[Its script](../../testing/reproductions/outside/new-etcd-members-unseen.py) is expected to fail.
