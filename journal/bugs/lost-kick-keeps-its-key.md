# `lost-kick-keeps-its-key`

Mended. After an accepted loss of the store, the repeat of a lost kick got 204 and did nothing.

A tester, a model, found it in the fix of [`kick-held-in-transit`](kick-held-in-transit.md). The shard had kept the kick's key, while the store had lost its bar. A loss or a restore now makes a shard forget those keys.

The test is `a_kick_that_is_repeated_after_a_loss_acts_again_whatever_its_key`, in the node's `late_acts.rs`.
