# `one-player-bars-patch`

Open. If a player's steps do not replay, the dry run passes. The patch then closes the world for two minutes, and fails.

A tester, a model, found it with real processes. It takes a step that is not deterministic, one crash, and then the patch that mends the step. The account below also covers [`up-ignores-ctrl-c`](up-ignores-ctrl-c.md).

## How it shows

After the kill, one player is quarantined because its steps do not replay. The dry run says "This build could take every player". The patch then closes the world for everybody, stays at "0 of 256 shards are settled" for all of `--wait-s`, which is 120 s by default, and fails. Only then does it name the cause, which the cluster knew beforehand. Meanwhile `surefoot quarantine` gets 503.

`cargo surefoot play` makes the same patch as it starts, and ignores Ctrl-C for those two minutes. In the one run that we let end, it then printed only "some players may be only on the servers' disks", and not the patch's error or the hint of `--fresh`.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`. For Ctrl-C, 2 of 2 and 0 of 2.

## The promise

"The world closes for a few seconds", and "The dry run lists players" (docs/patching.md). "Every command takes signals in the same way, from its start", and SIGINT stops `up` (docs/operations.md).

## Cause

`Run::check` (crates/server/src/cli/patch/stages.rs) does not ask for such players, although `settle` cannot succeed while there is one. `Up::run` (cli/up/mod.rs) calls `bring_world_along` without its `Stop`, and `self.stop(...)?` replaces that error with its own.

## Proposed cure

Refuse in `check`, by the players' IDs. Have `wait_for` heed a stop, and print both errors. The check must also refuse while a server lacks etcd.

## Test

[Its script](../../testing/reproductions/studio/one-player-bars-patch.py) is expected to fail.
