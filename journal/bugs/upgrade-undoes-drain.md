# `upgrade-undoes-drain`

Mended. The patch that upgrades from `9f52cbd2` made drained servers take shards again.

A tester, a model, found it with real processes. It takes no fault.

## How it showed

One of four old servers was drained. Seconds after the upgrade it held 4 to 12 of 16 shards, in 3 runs of 3.

## Cause

Only the old process could [pass a drain on](patch-undoes-drain.md), and one of `9f52cbd2` does not.

## Fix

Before it closes the world, `patch` notes in the coordinator which servers of `9f52cbd2` are draining. It drains them again before it opens the world, and ends once they are empty. A second `patch` finds the same list.

To refuse such a patch was rejected, since the old guide allows it.

## Elsewhere

The new `drain` cannot hear an old server say that it is empty, so it fails rather than guess. Drain old servers with the old build.

## Tests

`a_patch_drains_a_server_of_the_previous_release_again`, in `sdk/host/tests/tally/patches.rs`, fails without the fix. CI has no old programs, so a proxy makes one server's answers look like theirs, and a restart makes it forget its drain.

## Cost

Such a server can hold shards for the seconds between the switch and the end of `patch`.

The fix and its test were deleted after `5205a21d`, with all else that only talked to the programs of `9f52cbd2`.
