# `ignored-file-ends-all`

Mended. A secrets file that did not parse was ignored until the next patch, at which every server exited.

A tester, a model, found it with real processes. It takes a typing mistake in the secrets file, and a patch at any later time.

## How it showed

`status` exits with 0, and the patch passes its checks. At the switch every server exits with 1.

Runs that showed it: 3 of 3. Control 0 of 3.

## The promise

- A secrets file that does not parse is ignored, and feeds under a removed secret end (docs/operate/operations.md)
- The world closes for a few seconds, however many players are saved (docs/operate/patching.md)

## Cause

The new program reads every file afresh, and `Progress` (server/src/http/patch.rs) does not say whether a server could start.

## Elsewhere

An unusable certificate that was "kept" (docs/operate/operations.md), an edited configuration, or one that came by a pipe. A damaged staged release too, which `stage` calls staged without mending it (`Staging::add`).

## Fix

In the check, each server rehearses the start: it runs the staged program with its own arguments, in a process of its own. That reads the configuration, the secrets, the certificates and the world, connects to the coordinator, compares its name with its directory's, and exits. Any failure refuses the patch. `stage` replaces a damaged copy.

Having the running server read its files again would have missed damaged releases, and settings that only the new build refuses.

Servers of `9f52cbd2` cannot rehearse, so the upgrade from it is not checked.

## Tests

`a_patch_is_refused_if_a_server_could_not_start_again`, in `sdk/host/tests/tally/patches.rs`.

## Cost

The check takes as much longer as one start, during play. For that time, each machine holds a second copy of the game's world.
