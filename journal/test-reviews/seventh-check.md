# A seventh check of the replaced tests

A reader who wrote none of them compared each changed test with the one before it.

## The game's failures

Five tests moved from `known_issues.rs` to `brittle_game.rs`, in "Test and record the five mended failures of the game's code". **The old ones were right,** and were expected to fail. Their players, inputs, times and limits are unchanged, and that of `costly-step` now also allows no quarantine.

**Those of `silent-exit` and `may-see` count only processes that end,** and one that starts afresh does not. The first now also demands the quarantine. For the second, a new test counts the fresh starts, and [found too many](../bugs/may-see.md#the-attack).

The watchdog's test of its stopwatch moved, and is unchanged.

The slow JSON of the brittle game now counts only the time for which it runs, since its allowance can now grow. It is as slow as before on a free core. The reader made that change.

## The fate of commands

These changed in "Tell a command's fate by its latest receipt, and answer unknown where nothing can". None of the old ones was wrong.

**The model is as strict.** Its check now allows `unknown`, but the old test keeps its 400 seeds and 80 acts, and allows none. Its backend has every receipt, as before.

**The three expected failures** that became tests in `restores.rs` keep their acts and their assertions. The new one for `two-old-histories` is a further case.

The others changed only for a new name, a box, or `all_receipts: false`, which is what a request without it means.
