# `restore-drops-held-commands`: a restore dropped the pending commands of a player whom `validate` had refused

Mended. A tester, a model, suspected it by reading. It was then shown on real workers in memory.

## How it showed

A player was in quarantine because the game did not allow its present state, and had a command pending. The restore of an earlier version's backup listed that command as lost, although the backup's migration would have succeeded.

## Cause

Pending commands outlive such a restore only if the backup is migrated at once. That is not tried for a player who is held for `migrate`, since it may have ended a server. But a refusal by `validate` is recorded as the same call.

## Fix

It is tried if the player is of the cluster's version, and the game had only returned an error (`of_import`, in crates/node/src/serve/migration.rs). If it does end a server, that report replaces the refusal, so no repeat tries it again.

If `validate` had crashed, nothing tells that from a crash of this migration. The commands are then still dropped, and listed.

## Test

`it_keeps_those_of_a_player_whose_present_state_the_level_forbids` failed first.
