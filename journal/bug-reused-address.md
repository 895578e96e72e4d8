# `reused-address`: a new server with an old one's ID and address vouches that the old one has stopped

Open. `accept-loss` goes ahead without `--absent-are-stopped`, although the old server may only be cut off.

## How it shows

Two servers of three fall silent, and one of their IDs starts at its old address with an empty disk. `accept-loss --yes` succeeds.
Had the two only been cut off, they would renew each other's [leases](lease.md), and confirm a second history. That part follows from the lease's rule, and was not run.

## Cause

[`reused-id`](bug-reused-id.md#what-is-left) tells a new machine from a restart by its address alone.

The next thing to try is to count a start without the ID's `data` directory as a move too. `accept-loss` would then need the flag after most losses of disks, and a cloned disk would still pass.

## Tests

`a_new_machine_at_the_old_address_does_not_vouch_that_the_old_server_has_stopped`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
