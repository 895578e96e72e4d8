# `view-keeps-undone-upgrade`

Mended, by retiring it: an upgrade now starts from the release before, so no later release meets the programs of `9f52cbd2`. It stays in `5205a21d`.

If the whole site is put back to before the patch that upgraded it from `9f52cbd2`, a view server that runs on neither serves views nor exits. Players see nobody.

## How it shows

It is what the fix of [`view-keeps-later-patch`](view-keeps-later-patch.md) leaves. A model found it by reading, and showed it with a real view server and a stand-in for the earlier release's server.

## Cause

A view server goes back to fewer patches only if a server confirms them with the coordinator. A server of `9f52cbd2` cannot, and describes its game just as one that has missed the upgrade does.

## Proposed cure

None is known that does not guess. The view server could exit after a long silence of its own origin. But its supervisor would then start it afresh, perhaps as the old build, beside a server that has only missed the upgrade.

## Retired

Its test, which was expected to fail, is deleted with the code that talked to that release. A view server of this release no longer follows the servers of `9f52cbd2` at all.
