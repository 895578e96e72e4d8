# A backup that spanned an upgrade named the wrong version

Mended. `backup` and `restore` refuse a server whose answers name no origin.

A tester, a model, found this in the first fix of [`stale-server-forwards`](stale-server-forwards.md). The new `backup` began on a cluster of `9f52cbd2`, and a patch brought the new release and a new game.
The client had no origin to keep to until then, so it wrote states of version 2 under a header of version 1.

The test is `no_backup_is_taken_of_a_server_that_names_no_origin`, in `testing/end-to-end/server/origins.rs`. The cost is that an earlier release's cluster needs its own `backup`.
