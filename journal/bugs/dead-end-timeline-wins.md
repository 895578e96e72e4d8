# A later timeline that could not commit took servers off the sound primary

Mended. A primary that commits outranks any that does not.

A tester, a model, found this in the first fix of [`facts-from-deposed-primary`](facts-from-deposed-primary.md#designs-that-lost), which went by the timeline alone. `Succession::rank` has the order.

The test is `a_later_timeline_that_cannot_commit_takes_nobody_off_the_primary`, in `crates/store/tests/stores/failovers.rs`.
