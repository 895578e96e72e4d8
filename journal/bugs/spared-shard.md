# `spared-shard`: an operator's word on a restored coordinator leaves a shard in its era, and it forks

Mended.

## How it showed

A change to the timers shifted the simulator's seeds, and `--own-steps --story beyond --seeds 20` gave a tick two states. [100,000 default seeds](../decisions/sweep-after-the-rule.md) had not shown it.

A leader proposed a new follower, and was cut off with its old one. The proposal was written just after the coordinator's copy was made. The new follower took over and confirmed moves.
Then the copy was restored, the other servers' disks were wiped, and the store was away. `accept-loss` left that shard alone, and its old leader went on in the old era.

## Cause

The word spared a shard if all its replicas vouched. But they vouch only for what they have seen, and nobody need have seen the answer to a proposal.

## Fix

No shard is spared. That also removes the exception for a store that knows better.
The other choice was one more rule: that a server does not vouch for a shard in which it has an unanswered proposal.

## Test

`a_word_on_a_doubted_coordinator_spares_no_shard`. It was written with the fix, and was not seen to fail.

## Cost

A word on a doubted coordinator makes every player log in again, and `accept-loss` tells them all.
