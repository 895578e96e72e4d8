# `fresh-cut-bars-patch`

Mended. `patch` refused if a server had been cut off from the cluster only a few seconds before, though its shards had moved. Nothing was changed or lost.

The check of the promises found it: `patch-missed` 14098 broke P1 in 2 runs of 2. It is what [`cut-off-server-bars-patch`](cut-off-server-bars-patch.md) had left.

## Cause

That server did not yet know that it lacked the coordinator. So it was asked to rehearse the release, and could not.

## Fix

After a rehearsal that could not read the coordinator, `patch` asks again who takes part. If some no longer do, it goes by the others' rehearsals.
At first any failure was excused so, which a reader, a model, found too wide. A server that returns during the dry run still joins the switch unrehearsed.

## Test

`cargo xtask promises --schedule patch-missed --seed 14098`. No test in CI shows it, since the cut must be 1 to 4 s old.

## Cost

Such a patch begins 10 s later.
