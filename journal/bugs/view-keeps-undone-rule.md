# `view-keeps-undone-rule`

Mended. If the whole site was put back to before a bad patch, and then patched with a mended build, a view server that ran on went by the bad build's `may_see`. Clients were sent players whom the game hid.

## How it showed

A tester, a model, found it with real processes. As in [`view-keeps-later-patch`](view-keeps-later-patch.md), and then the cluster was patched to a build that hides player 2.
Views came again by themselves, and player 1 was still shown player 2 after 5 s, in 2 runs of 2.

## Cause

An `Origin` was the cluster's ID and its count of patches. That count goes back with etcd, so two different patches had the same origin.
A view server's build is checked only when it joins, and its frames only by the origin.

## Fix

An origin also has `patched_to`, a digest of the build and the game that the cluster's record names. It is 0 before the first patch.
A server refuses a call that names another, so the view server gets no frame. It then starts afresh, as in `view-keeps-later-patch`.

The digest is derived from what a `patch` of `9f52cbd2` writes too, so no stored format changes. A random number would have had to be stored, and that `patch` would drop it.
The same release, patched in again, has the same origin. That is sound, since its rules are the same.

## Elsewhere

`backup`, `restore` and calls between servers send the same headers, so they tell the two patches apart too.
Peers' keys still depend on the count alone. Only a server that ran on could have the undone patch, and it [stops using an etcd](../../docs/internals/going-back.md#the-coordinator) that has gone back.

## Tests

`a_view_server_takes_no_other_patch_for_one_that_was_undone`, in `testing/end-to-end/server/views.rs`.

## Cost

One more header on calls between servers and in their answers. No input's path has changed.
