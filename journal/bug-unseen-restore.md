# `unseen-restore`: a restored coordinator is believed while all that knew better is absent

Open. Servers run on an old copy of the coordinator if every server that saw a later map is absent, and the store cannot tell.

## How it shows

With the store away, three servers stop in good order and the coordinator is copied. A shard's two followers start, take it over, confirm a command, and lose their disks.
The copy is put back. The old leader starts on its sealed disk, and answers a read without that command.

## Cause

Every byte that the servers can read is what it would be had the absent ones crashed at the moment of the copy: see [`old-etcd`](bug-old-etcd.md#what-is-left).

## Tests

`a_restored_coordinator_shows_no_old_state_while_all_that_knew_better_is_absent`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
