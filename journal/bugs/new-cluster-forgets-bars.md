# `new-cluster-forgets-bars`: a new cluster let kicked, deleted and quarantined players in

Mended. A tester, a model, found it with real processes.

## How it showed

A backup was restored into a new cluster with the same secrets. Three kicked players and a deleted one played with their old tokens, and a quarantined one ended a server again. After `adopt-store`, only the quarantine was forgotten.

## Cause

A backup had no bars, and an import ignored `quarantined`. A quarantine is in its shard's log, and in no row.

## Fix

An export with `bars=true` has each bar, also of a player who never played. An import puts it back unless the player has a later one, and ends a login whose token it bars. It quarantines whoever was so in the backup, unless that player keeps its own state.
`save-disks` writes the old disks' quarantines to the new coordinator, as crash reports.

Barring every token from before the new cluster was rejected: each honest client would be refused for good, and need a new one.

## Tests

`a_restore_into_a_new_cluster_keeps_kicks_deletions_and_quarantines` and `the_disks_of_an_old_cluster_hand_their_quarantines_on`. Both failed first.

## Cost

One more request for each such player in a restore. A player who was released after the backup must be released again.

## What is left

A backup from an earlier build has no bars. A player on whom `spawn` failed has no state, and so is in no backup. An adoption without the old disks has no record of quarantines.
