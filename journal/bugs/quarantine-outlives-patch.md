# `quarantine-outlives-patch`

Mended. Players stayed quarantined for a `patch --quarantine` that was taken back.

A tester, a model, found it with real processes. It takes an operator's documented acts.

## How it showed

`patch --quarantine --keep-closed` to a smaller level was taken back. All five players stayed quarantined as "outside the level", in a level that holds them. The patch back did not mention them.

Runs that showed it: 3 of 3, and 0 of 2.

## The promise

Going back before the new build has been open "loses nothing" (`docs/operate/patching.md`).

## Cause

`Run::quarantine_ahead` (`server/src/cli/patch/stages.rs`) writes lasting crash reports during the check.

## Elsewhere

A patch that gives up or is cut short.

## Fix

The check only keeps its findings in the coordinator, under the name of the release. The run that opens that release turns them into crash reports, just before it opens the world.

A patch that gives up has therefore quarantined nobody. One that is killed between those two writes was [`cut-patch-keeps-quarantine`](cut-patch-keeps-quarantine.md).

## Tests

`a_patch_that_is_taken_back_has_quarantined_nobody`, in `sdk/host/tests/tally/validation.rs`.

## Cost

None.
