# `way-back-blinds-views`

Mended. After an upgrade from `9f52cbd2` was taken back, every view server stayed on the new build, and no player saw any other.

A tester, a model, found it with real processes. It takes only an operator's documented acts.

## How it shows

Both releases are staged on the servers and on the view server, which has `--releases`. `patch --keep-closed` switches, and the view server follows. The old build's `patch` then opens the world, and the players play on.
They see nobody, 22 s later too. The view server logs "no frames: the frame cannot be read: malformed" once for each server. Upgrading again ends it.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, where both builds are of this release.

## The promise

Going back before the new build has been open "loses nothing" (docs/operate/patching.md). When "the cluster is patched", a view server "starts afresh, as the cluster's release if that is staged. If its build does not fit, it exits" (docs/build/views.md).

## Cause

`Feed::ask` (crates/server/src/view/feed.rs) learns of a patch only if a server refuses its origin headers. A server of `9f52cbd2` ignores those, and answers 200 with a frame of the old form. `ServedGame` could not be read from one either, since it lacks `cluster` and `admits_asker`.

## Elsewhere

By reading, a new view server that is in `Feed::join` at that moment waits there for ever, for the second reason.

## Fix

An answer that names no origin is never read as a frame. The view server asks that server for its game, and if it counts more patches, starts its release or exits. One that is just starting does the same, where it waited for ever.

## Test

`a_view_server_ends_once_a_patch_has_brought_the_earlier_release_back`, in `testing/end-to-end/server/earlier_release.rs`. It imitates the answers of `9f52cbd2`, whose programs the tester's script used.

The fix and its test were deleted after `5205a21d`, with all else that only talked to the programs of `9f52cbd2`.
