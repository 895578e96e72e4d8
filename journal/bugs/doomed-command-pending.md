# `doomed-command-pending`

Mended. After a patch, commands that its migration would drop were called `pending` until their players logged in.

## How it showed

A tester, a model, patched to a version whose `migrate_command` gave `None`. `/v1/command-outcomes` said `pending` for all ten, while a read listed them as lost. So a backend would never make up for them.

## Cause

A question about outcomes or a receipt did not migrate the player.

## Fix

Each request that looks at pending commands is answered from a migrated copy. [`lost-command-returns`](lost-command-returns.md) is what that left.

## Tests

`a_command_that_the_migration_drops_is_called_lost_and_its_player_keeps_its_old_state`, in `crates/node/tests/behaviour/migrations.rs`.

## Cost

Each such question runs the migration.
