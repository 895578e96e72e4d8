# `one-player-bars-patch`

Mended. If a player's steps did not replay, the dry run passed. The patch then closed the world for two minutes, and failed.

A tester, a model, found it with real processes. It takes a step that is not deterministic, one crash, and then the patch that mends the step. The account below also covers [`up-ignores-ctrl-c`](up-ignores-ctrl-c.md).

## How it showed

After the kill, one player is quarantined because its steps do not replay. The dry run says "This build could take every player". The patch then closes the world for everybody, stays at "0 of 256 shards are settled" for all of `--wait-s`, which is 120 s by default, and fails. Only then does it name the cause, which the cluster knew beforehand. Meanwhile `surefoot quarantine` gets 503.

`cargo surefoot play` makes the same patch as it starts, and ignores Ctrl-C for those two minutes. In the one run that we let end, it then printed only "some players may be only on the servers' disks", and not the patch's error or the hint of `--fresh`.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`. For Ctrl-C, 2 of 2 and 0 of 2.

## The promise

"The world closes for a few seconds", and "The dry run lists players" (docs/operate/patching.md). "Every command takes signals in the same way, from its start", and SIGINT stops `up` (docs/operate/operations.md).

## Cause

`Run::check` (crates/server/src/cli/patch/stages.rs) does not ask for such players, although `settle` cannot succeed while there is one. `Up::run` (cli/up/mod.rs) calls `bring_world_along` without its `Stop`, and `self.stop(...)?` replaces that error with its own.

## Fix

The check reads the quarantine, and refuses with the IDs of those whose steps do not replay. Just before it closes the world, `patch` also refuses if a server that holds a replica cannot use the coordinator.

## Tests

`a_player_whose_steps_do_not_replay_is_named_before_the_world_closes`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
