# `new-backup-fails-early`: the new `backup` fails on servers of 0.7

Mended. It failed with a bare 404, and wrote no file.

A tester, a model, found it with real processes. It showed in 3 runs of 3.

## Cause

Those servers have no route that exports events.

## Fix

It then writes the backup without events, as their own command does, and says so. The changelog has the old commands used until the servers are upgraded.

## Tests

`is_backed_up_by_the_new_command`, in `sdk/host/tests/tally/upgrades.rs`.

## Cost

None.
