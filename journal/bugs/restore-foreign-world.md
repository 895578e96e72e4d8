# Once patched, a cluster restored any other world's backup

Mended. The player store records the games that patches have replaced, and a restore goes by that record.

## How it showed

A tester, a model, patched a cluster with no change of its world, and gave it the backup of a cluster with another level. All ten players were overwritten, and the command exited with 0.
The other way round, `adopt-store` made a store refuse its own backup from before a patch.

## Cause

`World::check` took any count of patches above 0 for "this may be one of our earlier worlds". It took every earlier version for one too.

## Fix

Whenever a store is assigned a cluster with another game, it adds the last one to `former_games` in its record. That outlives an adoption. The game that the coordinator's cluster was founded with counts too.

A backup of the present version must have one of those identities. One of an earlier version must have the world file of one, so that it still restores into a new cluster of a later version.
Anything else needs `--earlier-world`, which overrides neither the game, the seed nor the layout.

A store's shard key would have been simpler to compare, but a copy of the store that was patched to a trial level has the same key.

## Test

`a_cluster_restores_the_worlds_that_its_store_has_had_and_no_other`, in `games/puck/bin/tests/tools/`, on both stores.

## Cost

Two kinds of sound backup now need the flag: one from between two patches that an earlier release made, and one of an earlier version and another level, in a new and empty cluster.
