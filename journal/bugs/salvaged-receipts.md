# `salvaged-receipts`: after an accepted loss, a command had a tick that was shown without it

Mended. A salvaged player's last commands are given the first tick of the new era, in receipts, reads, exports and backups alike.

## How it showed

In the promise check's schedule `just-left`, a command had a receipt for tick 309. After the loss the API gave it tick 288 of the same era, which the confirmed history had without it. That breaks A7.

Seed 5773 of the simulator, at `eb01ffd` with `--story beyond --faults crash,isolate,bounce --servers 3`, was the same bug. A read had listed a command as number 12 at tick 258. After the loss a repeat gave it number 11 at tick 187.
[We had taken that](unseen-restore.md#the-attack) for a likely false alarm.

## Cause

A request reached a leader that was cut off, which applied it and could not confirm it. The backend repeated it, and the successor applied it later. The loss was then accepted from the first leader's replica, whose list has its own tick.
The state did reflect the command once, and the outcome was right. But the tick was of steps that nobody saw.

A command that was still pending there had the same fault later on: once its key had left the list of applied ones, a repeat got the oldest receipt that was kept, which was the deposed leader's.

The checker knew of such receipts, and [excused them](../decisions/told-imports.md) whenever it could rebuild the salvaged copy. In seed 5773 it could not.

## Fix

A replica cannot know how much of its end was committed. So when a salvaged player is lifted, each command of its last ten seconds of play, which are [kept by key](deposed-receipt.md) already, moves to the new era's first tick (`CommandLog::move_salvaged`).
That state shows it, and no client has seen another. A player whose row in the store is as late as the replica keeps its receipts.

When a carried or salvaged key leaves the list, its true receipt is kept, and a repeat gets the latest. The old place stays under `earlier`, which says only where a command is *not* known to be, since a restore recognises commands by it.

## Tests

In `crates/node/tests/behaviour/salvage.rs`, `a_deposed_leaders_command_is_given_no_tick_that_was_shown_without_it` and `nor_is_one_that_a_deposed_leader_had_pending`. The model of commands moves receipts too.

The checker's excuse is gone, and it holds each later era's list against the history as well. It fails a moved receipt if the era applies the command again, or began with a known state that lacks it.
A read says where the salvaged copy had the command, and if clients saw that tick without it, the checker [rebuilds the copy](../test-reviews/nineteenth-check.md). It catches the planted bug `salvaged-command-keeps-its-tick`.

## The attack

**A restore brought a deposed leader's receipt back.** A command was pending on the salvaged copy. The backup was of the successor's history, which had applied it and forgotten its key.
The restore recognised it, and did not apply it twice, but a repeat then got the deposed leader's tick 47, where the confirmed history had it at 164.
Such a command now keeps the receipt that it had just before the import, whose tick is the import's own. The test is `a_restore_does_not_bring_back_the_receipt_of_a_command_that_a_deposed_leader_had_pending`.

**What held.** Through [each blow to the lifts](salvaged-rows.md#the-attack), the first receipt's outcome was `applied`, and the state had the command once, at a tick of a new era.

Receipts also held in [a later attack with real processes](salvaged-rows.md#the-attack-on-those-mends), which repeated every key during the lifts.

## Cost

A command that was in fact confirmed in those ten seconds also gets the new tick when it is repeated. Its first receipt still gets the true outcome.
A second receipt, about 15 bytes, in the row for each carried or salvaged command.
