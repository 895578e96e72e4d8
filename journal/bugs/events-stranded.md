# `events-stranded`

Mended. After a patch to a version without events, the unread ones could never be read, and no gap was reported.

Two testers, both models, found it, and one called it `patch-strands-events`. `/v1/events` refused by the present build's layout, though the shards still held the earlier version's events.

It now refuses only in a cluster that has never been patched. A game that never had events gets empty answers after its first patch, instead of 400.

The test is `unread_events_outlive_a_patch_to_a_version_that_has_none`, in `sdk/host/tests/fragile_patches.rs`.
