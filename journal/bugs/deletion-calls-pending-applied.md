# `deletion-calls-pending-applied`: commands that a deletion dropped counted as applied

Mended. A reader of the promises, a model, found that it broke S10 and A9.

## How it showed

An offline player was sent a command, and was then deleted. `/v1/command-outcomes` said `applied`, though no state had ever shown the command. Once the player had started anew, a read listed it under `applied` too.

## Cause

It was by design. A late copy of the command must not bring the player back, so its key had to stay known, and the only list for that was `applied`. The list `lost` would have let the copy in.

## Fix

The log has a list `erased`, of the commands that were pending at a deletion (crates/node/src/commands.rs). Their outcome is `lost`, and the API shows them apart from the applied ones. A repeat still gets its receipt and does nothing, now even after the key would have been forgotten.
They keep their numbers, so nothing changes in how a restore compares two histories.

The list holds 8,192, which is a full queue behind that of a restored backup. If several deletions overflow it, the commands up to the last that it let go are `unknown`.

| Not chosen | Why |
| --- | --- |
| A fifth outcome | A client that was generated from the API's description would fail on the whole answer |
| Applying them just before the deletion | The game's code may be what fails on that player, and nobody would ever see the state |
| Letting a repeat apply them | It would undo the deletion |

## Elsewhere

`drop_commands` and `migrate_command` already list theirs as lost. A tombstone that an earlier build wrote does not say which commands were pending, so those still count as applied.

## Tests

`a_command_that_was_pending_at_a_deletion_is_lost_for_good_and_an_earlier_one_is_applied` failed first. With real processes, `one_that_was_pending_at_the_deletion_is_lost_and_stays_so_in_a_new_cluster` follows it through a backup.

The model in crates/node/src/commands/model.rs now deletes players with commands pending. It showed that a repeat could get the deletion's tick after the restore of a backup that had applied the command, which is mended too.
The check of the promises had demanded `applied` of every deleted player's command. It now demands `lost` of one whose tick begins the player's next life.

## Cost

About 10 bytes for each such command in the row, and 16 more once its key has left `applied`. A log that has any is in a new format.
