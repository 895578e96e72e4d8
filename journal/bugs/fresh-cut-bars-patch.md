# `fresh-cut-bars-patch`

Mended. `patch` refused if a server had been cut off from the cluster only a few seconds before, though its shards had moved. Nothing was changed or lost.

The check of the promises found it: `patch-missed` 14098 broke P1 in 2 runs of 2. It is what [`cut-off-server-bars-patch`](cut-off-server-bars-patch.md) had left.

## Cause

That server did not yet know that it lacked the coordinator. So it was asked to rehearse the release, and could not.

## Fix

A rehearsal that has passed every other check, and cannot read the coordinator, ends with an exit code of its own (`NoCoordinator`, in crates/server/src/staging.rs).
`patch` then asks that very server again. It goes on without it only if that now lacks the coordinator and leads nothing, or is silent. It names each server that it leaves out.

After the dry run, `patch` rehearses on every server that takes part and has not passed yet. Such a server must have the release staged, too.

## Tries that failed

At first any failure was excused if some server had dropped out meanwhile. Then the failure's text had to match. Either could excuse one server's fault by another's cut, and a server that returned during the dry run joined the switch unrehearsed. A reader, a model, found that.

## Tests

The three in `sdk/host/tests/tally/rehearsals.rs`. The game holds each rehearsal until the test has made its fault, so none depends on timing. Each fails without the fix.

## Cost

Such a patch begins 10 s later. Every patch asks the servers once more before it closes the world.
A server that returns after that question is not rehearsed, like one that returns after the patch.
