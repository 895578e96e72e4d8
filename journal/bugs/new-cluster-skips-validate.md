# `new-cluster-skips-validate`

Mended. After a patch that made `validate` stricter, `restore` into a new cluster took states that it forbids, and their players played from them.

A tester, a model, found it with real processes. It takes a patch that keeps the game's identity, and then a new cluster.

## How it shows

A backup has a player at 500. The player goes back to 0, and a patch then allows only 100. The backup is restored with the patched build.

| Into | Outcome | Runs |
| --- | --- | --- |
| a new, empty cluster | "Restored 1 of 1 players", and the player plays at 500 | 2 of 2 |
| a cluster that has adopted the store (`--adopted`) | The same line, and the player's login is refused | 2 of 2 |
| the patched cluster (`--control`) | It refuses, and names the player | 2 of 2 |

## The promise

`restore` refuses if "The game cannot migrate some players' states, or does not allow them" (docs/operate/backup.md). "Nobody plays from a state that the new `validate` forbids" (CHANGELOG.md).

## Cause

`try_all` (crates/server/src/cli/restore_players.rs) skips a player if `status.patches == 0` and the identity is the same. The identity covers nothing of `validate`, and a new cluster counts its patches from 0. Unlike `version_of`, it does not heed `has_adopted_patches`.
In an empty cluster the release's mark is 0 too (`release_mark`, crates/coordinator/src/patch.rs), so no login validates either.

## Elsewhere

By reading, these go the same way in a new, empty cluster, after any patch that shrinks the level and keeps the version:

- A backup from after the patch, with a player who moved into a new wall after the dry run and has not logged in since.
- A player in quarantine for `validate`, from the backup or by `restore --quarantine`, who is released without being moved.
- `/v1/import` by a tool of one's own.

## Fix

A backup's header names the builds that made its states, or none if the game was ever patched. `restore` skips the trial only if the cluster runs one of those, and has not been patched itself.

These are still not validated in a new, empty cluster: a backup of an earlier release, which names no builds; one of a cluster that had adopted a patched store; a player who is released without being moved; and an import by a tool of one's own. To validate every login there would quarantine sound players of games whose `validate` is too strict.

## Test

`a_new_cluster_of_a_stricter_build_refuses_an_earlier_builds_backup`.
