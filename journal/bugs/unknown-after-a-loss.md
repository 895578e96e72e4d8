# `unknown-after-a-loss`

Open. After a loss or a restore, earlier commands can be `unknown` if the player has had over 4,096 pending at new eras in all, though never so many at one time.

It is what [`unknown-without-a-loss`](unknown-without-a-loss.md) leaves. No answer is false, but the guide promises a known one.

A cure would let a carried key go once it is applied and no loss has followed, by noting its first place among the forgotten. It must also answer for the receipts that repeats got in eras in between, which the log does not keep. It was not built.

The test is `after_a_loss_commands_that_were_pending_at_several_new_eras_are_known`, in `crates/node/src/commands/tests.rs`, which is expected to fail.
