# A backup replaced a link or a pipe, and reported success

Mended. A backup goes through a symbolic link, and refuses whatever is not a plain file.

## How it showed

A tester, a model, ran `backup` on a named pipe, and on a link to a file on another disk. It exited with 0, and had put a plain file in the place of each. Nothing arrived behind either.

## Cause

`Draft` renames a finished file over whatever has the name.

## Fix

`Draft::of` resolves links, and refuses a pipe, a device, a directory and a link that leads nowhere, such as one to a disk that is not mounted. That holds for every user of `Draft`.
A pipe is not written to, because a backup must appear only once it is whole.

A backup that got SIGINT or SIGTERM also left its hidden `.unfinished-*` file, with the players in it. The thread for signals now removes the process's drafts before it ends. SIGKILL still leaves the file.

## Tests

`a_backup_goes_through_a_link_and_replaces_no_pipe` and `a_backup_that_is_interrupted_leaves_no_file`, in `testing/end-to-end/server/copies.rs`.
