# `patch-puts-facts-in-doubt`

Mended. If three members were down, a patch succeeded without a word, and every request for facts got 503 from then on. The patch back was refused for that reason.

A tester, a model, found it with real processes, in 2 runs of 2: three servers of seven had crashed, one after another.

## Cause

A server believes a run of the store only once it has heard enough peers. It kept that in memory, and every server starts afresh at the switch.

## Fix

A server hands the run, and its position then, to any program that replaces its process (`note_informed`, in crates/server/src/facts/seen.rs). That is sound, since a run of the store cannot have gone back.

## Elsewhere

A patch that is taken back, and every other fresh start, go the same way. The doubt remains if the store restarts during the patch, and after the upgrade from `9f52cbd2`, whose servers pass nothing on. The changelog has that step.

## Tests

`facts_are_served_after_a_patch_with_three_servers_down`, in `sdk/host/tests/fragile_patches.rs`.

## Cost

None.
