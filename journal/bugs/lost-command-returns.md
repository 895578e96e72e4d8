# `lost-command-returns`

Open. A command that one version's migration drops is called lost. If its player stays away until a later version that keeps it, it is pending again.

It is what [`doomed-command-pending`](doomed-command-pending.md) leaves. A backend that sends the player any command meanwhile is safe, since that saves the migration.

Saving the migration at the question was tried, and undone. It replaced the old state, which is the way back from a bad patch. A cure must log the loss alone, and keep the old bytes.

The test is `a_command_that_was_called_lost_stays_so_although_a_later_version_would_keep_it`, in `crates/node/tests/behaviour/migrations.rs`.
