# `patch-drops-facts`

Mended. After a patch whose `migrate_fact` was correct but took a few milliseconds, players lacked confirmed facts.

## How it showed

A tester, a model, patched a world of 100 facts to a version that needed 5 ms for each. `patch` succeeded, and none of ten players knew the fact in whose region it stood. With 5,000 facts of 0.7 ms, no server ever finished.

## Cause

All facts were charged to one made-up player, which the meter soon reported as slow. Every server then refused to migrate any fact, and took each refusal for a deletion.
And a batch of 4,096 facts had to finish within the 2 s after which the game's code counts as stuck, or it began again.

## Fix

[No migration counts as slow](reads-quarantine.md). `Translator::run_each` works through a list in turns of 50 ms, so the 2 s apply to one turn. Facts, commands, events and the feed all use it. Facts that are placed stay placed if a later batch fails.

The dry run now calls `migrate_fact` under the watchdog that servers have. Before, one that took over 40 ms passed it, and then ended servers.

`save-disks` still calls the game without a watchdog, and the process that reads a risky command keeps a stopwatch of its own. Neither can end a server or blame a player.

## Tests

In `sdk/host/tests/fragile_patches.rs`: `players_know_every_fact_after_a_patch_that_takes_seconds_to_migrate_them` and `a_patch_is_refused_if_a_fact_would_end_its_servers`.

## Cost

A feed whose frame takes over 2 s to make is now late, where it was dropped.
