# `view-keeps-old-rule`

Mended. After a patch of only `may_see`, a view server that lacked the release went on showing hidden players.

A tester, a model, found it with real processes. It takes plain use, with a view server that lacks the release or `--releases`.

## How it showed

A patch changes only `may_see`, as one that closes a leak would. The view server neither exits nor follows. Eight seconds later, a client of the new build is still sent the player whom the game now hides. Right is that it exits, as it does if a step has changed too.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"Nothing of a hidden player leaves the view server" (docs/build/views.md, V2), and "A view server that lacks the release, or was started without `--releases`, exits when the game changes" (docs/operate/patching.md).

## Cause

`View::follow_patches` (crates/server/src/view/mod.rs) compares only the `Identity`. That leaves out `may_see`, `may_see_figure` and `view_range_mm`, which are the very parts of the game that a view server runs.

## Fix

A view server names its build when it asks what the cluster serves, and the server says whether that build is admitted. If not, it becomes the staged release, or exits. Every patch makes it start afresh, so that one check covers the start and the patch. See [what a view server may believe](../decisions/view-origins.md).

## Tests

`a_patch_that_keeps_the_identity_ends_a_view_server_and_keeps_its_build_out`, in `testing/end-to-end/server/views.rs`.

## Cost

A view server that was built apart from the servers needs `--same-rules-as`. One without the release exits at an upgrade too.
