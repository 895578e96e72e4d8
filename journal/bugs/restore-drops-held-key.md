# `restore-drops-held-key`: a restore forgets that a command's key is held

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Wrong answer.** A restore, and a copy that comes within a long deadline. The page of `late-copy-outlives-key` admits "A restore drops it", but known-issues and api.md do not, and it has no test.
- **Promise.** "Applied exactly once". "With a deadline over 55 s ahead, the player remembers all its keys until then".
- **Runs.** The backup had the command. After the restore and 65 s of play, the same request was applied again: 2 of 2, both stores. With no restore: once.
- **Cause.** `CommandLog::restored` (`types/src/commands/restore.rs:27`) starts from the backup's log, which has no hold, and does not take over the player's own.
- **Cure to try.** Carry `ours.hold` over, and put the hold in backups for a new cluster.

## Test

[Its script](../../testing/reproductions/requests/restore-drops-held-key.py), which is expected to fail.
