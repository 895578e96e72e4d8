# `backup-overwritten-in-restore`: a restore took players from a file that it had not checked

Mended. A tester, a model, suspected it by reading.

## Cause

`restore` checks the whole file, and then reads it again to import its players. If `cp` overwrote it in between, or during that reading, the other file's players were imported, whatever their game or world. Only a mix of the two failed, at its checksum, after the imports.

## Fix

The first reading notes the running checksum at the end of each chunk. A later reading gives no chunk that differs (`Backup`, in crates/server/src/cli/backup_file.rs). The command stops there, and says that not all was restored.

A private copy of the file would let the restore finish, but needs as much free disk again.

## Test and cost

`a_backup_that_is_overwritten_after_its_check_gives_no_line_that_was_not_checked`, which tests the reader alone. It costs 32 bytes of memory for each 1,024 players.
