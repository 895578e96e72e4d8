# A sixteenth check of the replaced tests

A reader who wrote none of them read these changes. None has loosened a limit. Three leave less covered than they might, and those are marked.

| Change | Is it as strict as before? |
| --- | --- |
| A sleeper's loss is excused only with over 165 fillers (`43ba4b6`) | Stricter than `00ae52e`, and its forgeries each still lack just one condition. **The excuse has no end while faults go on:** a sleeper whose goodbye was not heard may be called online for all of `wipe`. A row of the store, or a read that said offline, still binds |
| `false-receipt` picks no deleted player (`420b4d6`) | Yes. The judge is unchanged, and never held such a receipt to its tick |
| The check ends `drain` itself (`add587a`) | Yes. The old one killed only `timeout`, and so left a fault that no schedule had asked for |
| The check's client speaks protocol 5 (`43ba4b6`, `2dcd903`) | Yes, and it checks tags too. **No schedule has only clients of protocol 4 any more,** so a proof can stall old disks in their place. The node's `witnesses` tests still cover their vote |
| The test of [`long-read`](../bugs/long-read.md) became a helper (`26d41aa`) | Yes. Its link, players and assertions are the same |
| Two planted bugs have new seeds (`eb01ffd`) | Yes. A seed is only where the hunt begins, and must still break the named promise, and pass without the bug. **But `one-disk-is-proof` escaped 3,000 seeds,** so a new bug of that kind would probably escape CI's |
| The simulator's new faults (`e14e204`) | Yes. No seed draws anything new unless it is asked to, the draws come in the same order, and no limit has changed |
| Five tests that were expected to fail are ordinary (`a3c7729`, `cb37e31`, `8740c50`) | Yes. Only the bugs' names have left their messages. The one of `two-lossy-servers` has two players, and a new one with 250 is expected to fail |

Both new seeds catch their bugs, and pass without them.

## Seed 5773

[That failure](../bugs/unseen-restore.md#the-attack) repeats at `eb01ffd`. Later commits have changed the seed's run, and seeds 4,000 to 13,000 now pass with its options, but nothing was mended for it.
It is probably the checker's false alarm. The player sent two payloads for some ticks, and the salvaged state holds the second one of tick 189. To explain such a state, the checker tries only two histories, and not each choice of payloads. That has not been shown to be the cause.

## Steady play

`steady_play_passes_with_every_input_counted` wanted a state for each input. Once first logins waited for the store, four clients each made two inputs in one frame soon after theirs, which is ordinary pacing.
Another reader agreed that the test was wrong, but found that its first replacement let one lost state pass. It now has that reader's exact counts, which catch a planted loss.
