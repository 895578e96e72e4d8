# `up-ignores-ctrl-c`

Mended. `up` ignored Ctrl-C for up to two minutes, while a patch could not succeed.

A tester, a model, found it with real processes. It takes a step that is not deterministic, one crash, and then the patch that mends the step. The account below also covers [`one-player-bars-patch`](one-player-bars-patch.md).

## How it showed

After the kill, one player is quarantined because its steps do not replay. The dry run says "This build could take every player". The patch then closes the world for everybody, stays at "0 of 256 shards are settled" for all of `--wait-s`, which is 120 s by default, and fails. Only then does it name the cause, which the cluster knew beforehand. Meanwhile `surefoot quarantine` gets 503.

`cargo surefoot play` makes the same patch as it starts, and ignores Ctrl-C for those two minutes. In the one run that we let end, it then printed only "some players may be only on the servers' disks", and not the patch's error or the hint of `--fresh`.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`. For Ctrl-C, 2 of 2 and 0 of 2.

## The promise

"The world closes for a few seconds", and "The dry run lists players" (docs/operate/patching.md). "Every command takes signals in the same way, from its start", and SIGINT stops `up` (docs/operate/operations.md).

## Cause

`Run::check` (crates/server/src/cli/patch/stages.rs) does not ask for such players, although `settle` cannot succeed while there is one. `Up::run` (cli/up/mod.rs) calls `bring_world_along` without its `Stop`, and `self.stop(...)?` replaces that error with its own.

## Fix

The patch's waits heed the stop, and `up` prints both errors. The next `up` goes on with the patch. This script's obstacle is now also refused at once.

## Tests

`ctrl_c_ends_a_patch_that_cannot_finish`, in `sdk/host/tests/tally/up.rs`.

## Cost

None.
