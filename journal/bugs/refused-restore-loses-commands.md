# `refused-restore-loses-commands`

Mended. A `restore` that was refused, and said "nothing was done", lost a confirmed command for good. It came with `68ba2f78`.

A tester, a model, found it with real processes.

## How it shows

A player is in quarantine at a backup, is released, and is sent a command. A bad patch follows, whose `migrate_command` refuses that command. The operator tries to restore the backup, which is refused for another player, and then patches on to a mended build. The command is `lost`, in 2 runs of 2. With `--control`, which tries no restore, it is `applied`. So it is with the restore on the build from before that commit.

## The promise

docs/operate/backup.md: "The command makes these checks before it changes anything". `/v1/try-players`: "It changes nothing." The loss is reported to a backend that asks, so S10 holds.

## Cause

`left_unmigrated` (crates/server/src/http/backup.rs) sends `Request::Commands` and `Request::Read`. For an unmigrated player with pending commands, the leader answers those by running the migration of its present state (`carry_out_unmigrated`). It then logs the losses (`log_losses`), or quarantines the player if that fails. It does so even if the present state is of the backup's version, when the import would migrate nothing.

## Elsewhere

`/v1/import` asks the same. A migration that crashes is run on all leaders at once: see `held-player-ends-second-server --again`.

## Fix

`left_unmigrated` reads the present players by `Request::Export`, which runs none of the game's code and logs nothing.

## Tests

`the_check_loses_no_command_that_the_present_version_would_drop`, in `sdk/host/tests/tally/restores.rs`, fails without the fix.

## Cost

The check and the import each read up to one page of 256 players for each quarantined player of an earlier version. Neighbours share a page.
