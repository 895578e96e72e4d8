# `view-keeps-old-rule`

Open. After a patch of only `may_see`, a view server that lacks the release goes on showing hidden players.

A tester, a model, found it with real processes. It takes plain use, with a view server that lacks the release or `--releases`.

## How it shows

A patch changes only `may_see`, as one that closes a leak would. The view server neither exits nor follows. Eight seconds later, a client of the new build is still sent the player whom the game now hides. Right is that it exits, as it does if a step has changed too.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"Nothing of a hidden player leaves the view server" (docs/views.md, V2), and "A view server that lacks the release, or was started without `--releases`, exits when the game changes" (docs/patching.md).

## Cause

`View::follow_patches` (crates/server/src/view/mod.rs) compares only the `Identity`. That leaves out `may_see`, `may_see_figure` and `view_range_mm`, which are the very parts of the game that a view server runs.

## Elsewhere

By reading: the check at a view server's start is the same, so the old build is also let in after a restart.

## Proposed cure

Hold view servers to the cluster's admitted builds, as servers are. `ServedGame` already names the release.

## Test

[Its script](../../testing/reproductions/patch/view-keeps-old-rule.py) is expected to fail.
