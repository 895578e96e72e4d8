# `reads-quarantine`

Mended. Reading a sound offline player again and again quarantined it.

## How it showed

A tester, a model, patched to a version whose `migrate` took 5 ms, and read one offline player ten times a second. It was quarantined as `slow` within 38 reads.

## Cause

Each read migrates the player anew. The meter added up what any call spent beyond 2 ms, and only a step paid that off. So a player was charged for a number of calls that the backend had chosen.

## Fix

Each guarded call has a `Charge` (`node/src/guard/meter.rs`). Migrations, commands, their parsing and `spawn` never count towards `slow`. The watchdog still ends one that loops.
On a worker, `position` counts only by what a quick step could not pay off. In a read or the feed, it does not count.

A state's JSON still counts, since a quick one pays a long one off, and its allowance grows with what is usual in the game.

## What failed

Counting `position` once for each step let a slow one escape for good. Its calls used up each pass's budget, so its player never stepped, and was never charged again.

## Tests

In `crates/node/tests/behaviour/slow_callbacks.rs`: `nobody_is_quarantined_for_being_migrated_at_each_of_many_reads` and `a_position_that_a_step_would_pay_for_is_not_slow_however_often_it_is_asked_for`.

## Cost

A backend that keeps reading players whose migration is slow keeps their worker busy, and nothing stops it.
