# `backup-forgets-old-kick`

Mended. If a player was kicked under `9f52cbd2` and had logged in since, the new build's backup lacked that bar. After a restore into a new cluster, the barred token played.

A tester, a model, found it with real processes, in 3 runs of 3. It was what [`new-cluster-forgets-bars`](new-cluster-forgets-bars.md) had left.

## Cause

An old row has its bar in `oldest_token_unix_ms`, where each login also leaves its token's date. An export had that only while the kick was the last thing that had happened. After a login, nothing in the row shows that there was a kick.

## Fix

An export with `bars=true` has `oldest_token_unix_ms` for every player, and an import raises the player's to it. So in a new cluster, a token that a later one had superseded stays so.

To export it as a bar was rejected. A restore would then make a second request for each player, and tell every old client that it was kicked.

## Elsewhere

`Session::from_row` forgot an old kick in another cluster's row, so that no backup after `adopt-store` had it. It now keeps it as a bar.

## Tests

`a_restore_into_a_new_cluster_keeps_out_a_token_that_a_later_one_has_superseded`, in `testing/end-to-end/server/quarantine/new_cluster.rs`. The tester's script, which needs the old programs, passes.

## Cost

A backup has 37 more bytes for each player, before compression. The log has a new kind of change.
