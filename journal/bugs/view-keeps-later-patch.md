# `view-keeps-later-patch`

Mended. If the whole site was put back to before a patch, a view server that ran on neither served views nor exited. Players saw nobody.

## How it showed

A tester, a model, found it with real processes. Sealed disks, etcd and the store were copied. The cluster was patched, and the view server followed.
All else was stopped, the copies were put back, and the old build started. Players had no neighbours in 15 s, in 2 runs of 2, until the view server was restarted.

## Cause

A view server took every server of its cluster with fewer patches for one that had missed a patch, for ever.

## Fix

It asks such a server to confirm its origin. `confirm_origin` writes a barrier to the coordinator, which must be vouched for throughout, and then compares the cluster's record.
The view server knew its own origin before it asked, so a success proves that the coordinator has gone back. It then starts afresh, as it does after a patch.

No timer is involved. To follow a seed after some seconds of silence would have brought the old rules back, if only a server that had missed the patch were within reach.

## Elsewhere

[`view-keeps-undone-rule`](view-keeps-undone-rule.md) and [`relay-keeps-later-map`](relay-keeps-later-map.md).

A server of `9f52cbd2` cannot confirm anything, which leaves [`view-keeps-undone-upgrade`](view-keeps-undone-upgrade.md).

## Tests

In `testing/end-to-end/server/views.rs`: `a_view_server_follows_a_site_that_is_put_back_to_before_a_patch`.
`a_view_server_does_not_go_back_for_a_server_that_has_missed_a_patch` guards the other side.

## Cost

One write to etcd for each confirmation, of which a server makes one at a time. None is asked for while the origins agree.
