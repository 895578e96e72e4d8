# `ignored-file-ends-all`

Open. A secrets file that does not parse is ignored until the next patch, at which every server exits.

A tester, a model, found it with real processes. It takes a typing mistake in the secrets file, and a patch at any later time.

## How it shows

`status` exits with 0, and the patch passes its checks. At the switch every server exits with 1.

Runs that showed it: 3 of 3. Control 0 of 3.

## The promise

- A secrets file that does not parse is ignored, and feeds under a removed secret end (docs/operations.md)
- The world closes for a few seconds, however many players are saved (docs/patching.md)

## Cause

The new program reads every file afresh, and `Progress` (server/src/http/patch.rs) does not say whether a server could start.

## Elsewhere

An unusable certificate that was "kept" (docs/operations.md), an edited configuration, or one that came by a pipe. A damaged staged release too, which `stage` calls staged without mending it (`Staging::add`).

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/upgrades/ignored-file-ends-all.py) is expected to fail.
