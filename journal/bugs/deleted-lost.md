# `deleted-lost`: a restore into a new cluster forgot who was deleted

Mended. Backups hold tombstones.

## How it showed

A player applied a command and was deleted. After a backup was restored into a new cluster, `/v1/command-outcomes` called that command `lost`. The guide says to send a lost command again, and that brought the erased player back.

## Cause

Exports left tombstones out, so the new cluster had never heard of the player. This is [`deleted-outcomes`](deleted-outcomes.md) again, by another route.

## Fix

A leader exports every session, and a tombstone has an empty state. An import with an empty state goes the way of any other, through `Change::Restore`, and leaves the player deleted. So the fate of its commands is worked out by the code that does so for the living.

The HTTP route leaves tombstones out unless it is asked with `deleted=true`, because a studio's own tool would take them for players. That moved the skipping of pages with only tombstones from the node to the route.
A player who was kicked before it ever played also has a tombstone, with no key in it. No export has those: a restore would erase a player who began to play after the backup, and all other such players are left alone.

**Considered:** to leave alone a player who has started anew since the backup. Its commands of the second life would then be `applied` while every other player's later ones were `lost`. A restore puts back one moment, so the player is deleted again, and told at its next login.

## Tests

With real processes, and both failed first: `a_player_who_was_deleted_before_a_backup_stays_so_in_a_new_cluster` and `a_restore_deletes_again_one_who_has_started_anew_but_spares_one_who_was_only_kicked`.
The simulator does not restore tombstones.

## Cost

A line in each backup for each deleted player. Backups of earlier builds have none, so take a new one.
