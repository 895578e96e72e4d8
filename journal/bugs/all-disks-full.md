# `all-disks-full`

Mended. If all disks filled, play stopped until the servers were restarted, and that could stall shards.

## How it showed

A model found it in [a search of rare paths](../decisions/search-in-rare-paths.md), with real processes. Disks fill at about the same rate, so nobody could take the shards.

## Cause

Any error failed a disk for good. It then dropped its last batches and could not be sealed, so the restart that it needed left no proof.

## Fix

A write that is refused for lack of room or quota has lost nothing, so the journal repeats it every 100 ms (`Shared::when_there_is_room`). It tells the worker, which confirms nothing more, gives its shards away and begins no checkpoint.
The next sync ends that, and the worker is fit again after the usual probation. A server that is stopped while its disk is still full fails as before.

Treating a full disk as a stalled one was not built. With `saved = "memory"`, players would go on being shown states that a restart must lose.

## What is left

A sync that fails still fails the disk, since nobody can then say what it holds. Some file systems, such as NFS, report a lack of room only then. A server cannot start on a full disk.

## Tests

`play_pauses_while_all_disks_are_full_and_goes_on_by_itself_once_they_have_room`, among the node's tests. With real processes, `play_goes_on_by_itself_once_disks_that_were_all_full_have_room`.

## Cost

None.
