# `events-stranded`

Mended. After a patch to a version without events, the unread ones could never be read, and no gap was reported.

Two testers, both models, found it, and one called it `patch-strands-events`. `/v1/events` refused by the present build's layout, though the shards still held the earlier version's events.

The first mend refused only in a cluster that had never been patched, which left [`events-stranded-again`](events-stranded-again.md). The route now refuses no game.

The test is `unread_events_outlive_a_patch_to_a_version_that_has_none`, in `sdk/host/tests/fragile_patches.rs`.
