# `doomed-command-pending`

Mended. After a patch, commands that its migration would drop were called `pending` until their players logged in.

## How it showed

A tester, a model, patched to a version whose `migrate_command` gave `None`. `/v1/command-outcomes` said `pending` for all ten, while a read listed them as lost. So a backend would never make up for them.

## Cause

A question about outcomes or a receipt did not migrate the player. And a migration alone never had the row rewritten, so a later version could apply a command that had been called lost.

## Fix

Each request that looks at pending commands migrates them. A migration that loses one is logged before the answer, and raises the player's revision, so that the store gets it.

There is one exception. A row from before an accepted loss or a restore is only answered from, until its player logs in or is sent a command. To write it would make it outrank a later copy of the store, in a merge.
If yet another patch then keeps the command after all, it is pending again, under its key.

## Tests

`a_command_that_the_migration_drops_is_lost_for_good_as_soon_as_anybody_asks`, in `crates/node/tests/behaviour/migrations.rs`.

## Cost

The first such question writes the player's row, in the new version.
