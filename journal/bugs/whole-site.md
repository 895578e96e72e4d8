# `whole-site`: ticks were used twice after everything was put back

Mended. The rollback itself cannot be seen, and is [a limit](../../README.md#limits). No tick is used twice, and a client that knows better is told.

## How it showed

After an orderly stop, every volume was copied: the servers' sealed disks, etcd and the player store. The cluster ran on, was stopped, and started from the copies.
3,889 ticks of 20 players then had two states, nobody was told, and `status` exited with 0.

## Cause

Every byte was as after an ordinary restart, so the shards went on in the era that they had been in. Only the calendar had moved.

## Fix

A takeover that no process of the old replica set answers begins an era that is taken from the calendar, and is no loss: [the design](../decisions/one-rule.md#an-era-that-is-no-loss).

## Tests

| Test | Shows |
| --- | --- |
| The node's `eras::no_tick_is_used_twice_though_the_whole_site_is_put_back_again_and_again` | Eight starts from one copy, each stopped at its first state, use eight eras |
| `eras::nor_if_the_copy_was_taken_while_an_operators_word_waited` | The era in a copied word is not used again either |
| `eras::a_client_that_had_confirmed_more_than_a_site_that_was_put_back_is_told` | The notice |
| The end-to-end `eras::resume::no_tick_is_used_twice_when_disks_coordinator_and_store_are_all_put_back` | The same, with real processes |

The planted bugs `start-from-seals-keeps-its-era` and `era-used-before-its-second-ends` take the two halves of the fix out again, and the first test fails with either.

## What is left

The clocks must be right. If a shard's era is ahead of the calendar, because a clock once was, the next era is just one higher, and a site that is put back takes that one again.
