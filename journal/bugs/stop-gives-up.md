# A stopping server gave a working store 4 s

Mended. The write has all that the drain leaves of 24 s, and whoever is left then makes the server exit with 4, and can be written from its disk.

## How it showed

A thousand players had a slow link to the store. The servers exited with 0 about 5 s after SIGTERM, and 677 to 889 players were not written. If etcd's data was gone too, they were lost.

## Cause

`shutdown.rs` allowed the write 4 s, and ended it the moment that the store was not `ready`, which the burst of writes could cause itself.

## Fix

The write goes on until 24 s after the signal, unless it has made no progress and had no store for 4 s. No limit suits every store, so the rest is in
[the exit code](saved-log.md) and in [`save-disks`](etcd-lost.md), which has no limit on its whole run.

## Tests

`a_stop_waits_for_a_store_that_is_briefly_away` and `an_orderly_stop_says_whether_every_player_was_saved`, with real processes.

## Cost

A stop with unsaved players takes up to 24 s, and 4 s more than before if the store is away.

## The attack

Somebody else stopped three real servers under 64 players with one, two and three signals, and with the store frozen for 3.5 s or throughout. They could not break it.
After each exit with 0, a new cluster found every player in the store alone. After each exit with 4, a start from the disks gave every player's last confirmed tick, or a later one.
