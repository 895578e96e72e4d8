# Live keys lay in files that all users could read

Mended. Only their owner may read a worker's directory, the store's file or a backup, and old ones are closed at the next start.

## How it showed

Another user of the machine found a player's connection key in the journal of each of three servers. The file of `surefoot store`, with every offline player and the shard key, was as open.

## Cause

They were made with the default modes, and the systemd unit set no mask.

## Fix

A worker's directory gets the mode 0700, and the store's file 0600, each time that it is opened. If another user owns it, that fails with a warning. The unit has `UMask` and `StateDirectoryMode`.
Backups and the embedded coordinator's log were private already, since they begin as temporary files.

## Tests

`no_other_user_may_enter_the_directory`, and with real processes `no_other_user_may_read_a_disk_the_store_or_a_backup_even_if_they_could_before`.

## Cost

A tool that copies these files must run as their owner, or as root.
