# A fortieth check of the replaced tests

A second reader, a model that wrote none of them, read the changes of existing tests, judges, scripts, plans and promises from `04a29ea8` to `04817214`. It ran none of them.
It did not read the seven deleted kits, the witness's clients, or the new tests `gaps_in_walls.rs` and `check/tests/promises/contact.rs`.
It compared the names of all Rust tests on both sides. Seven are gone, and each has a successor. Two of those were ignored, and are now the trial `bursts`. No test is ignored any more.

## Laxer

The worst come first.

| Change | Now | To make it strict |
| --- | --- | --- |
| N2's judge under `LOAD`, and in `unreachable`: a full view need only name 32 | **Laxer than its reason,** after it had failed. [The manual](../../docs/internals/views.md) does promise only the first 32 there. But the judge takes *any* 32, and no longer asks that the favoured are named or sighted, even in a view of 100. A view counts as full from 900 bytes, where the least that was seen is 980. So does any view that only shrinks from 100, by however much | In `judgeView`, keep the favoured among `steady` where it now sets that to nil, while they are at most 32. Raise `fullView` to 975 |
| The witness is deleted | Each of its judges [has a successor](witness.md), and CI runs the schedule `brief` with 31 forgeries. **Nine of the old 27 forgeries have none:** two of S8, one of S9, a lower tick adopted, four of digests and step codes, and the read-back. No second judge reads real step codes under faults. The test now needs root and Go, and is left out without them | Record those events, and judge them afterwards. Give the check's game an extrapolation |
| The forgeries `late-replies` and `every-second-reply` | **They may show nothing.** Each drops the faults from a record with a kill, and is judged with `--strict`. The kill alone can then break T1 or T2, though in one kept run T2 held without its own forgery. The witness's forgeries of time had no control either | Judge the record once with only the faults dropped, and demand that the forgery adds violations |
| `brief` | It counts the whole run as a fault, so it judges neither S11 nor silences. Its 10 s to be protected count from the server's return, where the witness counted from the kill | Count from the kill |
| Behind a relay, a player is a victim if the latest status names the server that is hit | **It excuses more,** for a sound reason: the meter's server is up to a second old. But a player who has just moved *away* from that server is still excused too, as before. No test covers it | Go by the status alone if the player is relayed, and add a case with a relay |
| The simulator's restores | In half of them, nothing checks that the backup's events are given if any was left out. Those carry an old event of each player, so that is likely. Only a unit test checks which are left out | Demand every event that no later one of its player precedes |
| The README names the count of open bugs and the first two, where it named each | Laxer, on purpose. The known issues must still list each. **The README no longer names any hole in security** | |
| `gate` | Stricter on passage: all 200 must get through, where one sufficed. Its limits stand, but overlaps and corrections are now pooled over about 70 s, in which the crowd thins, and not over the first 20 s. The figures do not compare with the old | Hold the first 20 s to the same limits too |
| `storms.rs` | It is new. Its limit went from 4 s to 7 s after a first draft had failed. That follows from the design, which puts a login off for up to 2.25 s, and by its author's run the old code still leaves over 100 out. **But it does not hold the crowd to T5's 2 s.** Its two cases with a long lag became the open bug `ten-logins-a-second`, in one assertion, so mending only one would go unnoticed | Also demand 99% within 4 s, which the draft met. One test for each case |
| Nine scripts were ported to the one kit | All 18 are kept, with the same counts, limits and verdicts. **The six that guard mended bugs were not seen to fail on the builds that had them,** and now play other games, on other links | Run each once on such a build |
| `ejection-among-the-throttled` names a unit test | Its old test of a cluster no longer fails with the bug, since another guard covers that case | |
| W1's judge does not count a lack as a fact's end while no server has the facts | Narrow, and right: the value must also be one that nobody had begun to change. A player who *forgets* a fact in that time, and learns it again, now passes this rule | |
| `plans/million.toml` has half as many generators' machines again | No judge changed, and the servers' load is the same | |
| The gate on instructions is 5,692 and 10,578, from 5,698 and 10,554 | Laxer by 0.2% for the generator. It was recorded under the new compiler before any change of code, and keeps its 3% | |

## Promises against what was shown

Every promise but C1 has the words that it had at `04a29ea8`. T7 and T8 are rightly not made. The page no longer says which check covers each of its "other promises".

| Promise | Verdict |
| --- | --- |
| C1: no client can leave a body out | **Untrue in a game with height,** by [`fence-misses-heights`](../bugs/fence-misses-heights.md). The page had dropped its warning, and has one again |
| C1's exceptions | It promises more than at `04a29ea8`, and less than the aim. It excepts dead view servers, a player who has just become solid, and whatever [the limits](../../docs/build/contact.md#limits) list. **So a new limit narrows it unseen,** as those on height and on gaps did. `LIST.md` has only the first exception |
| C1 and S9: only a step that a body changed is marked | **A fence with no body marks steps too.** A lone skater had [109 and 132 corrections](../../reports/contact-cheats.md#an-honest-player) just after the view servers died. C1 should say "a body or a fence" |
| C1: the simulator checks all of it | **More than was shown.** Its ground is level, and it holds one body of 5% of the offers against its player's states. In the scene `wall`, a cheat who passes during a fault is only counted |
| C1: each body is a saved position | Shown: the judge of contact held in all six such runs of [pass 20](../../reports/promises/20-b462ba7b.md). It judges neither cores nor fences |
| T6: no pause of over 2 s with 75% of the CPU | **Pass 20 paused players for 2.8 s,** on crowded cores. It also broke T3's 10 s after two crashes under load, and an earlier run left out one of N2's first 16. The known issues have none of the three |
| Pass 20: N2's judge now demands the first 32 | It demands only their number, as above |
| N4: the lab covers it | Still more than was shown, as in [the last check](thirty-ninth-check.md#promises-against-what-was-shown) |
| S3, S9, S11, T3 to T6, W1 to W3 and N2 | The known issues give a case against each, and the page says at its top that open bugs break some. Many of those cases are in no table, so the README's count leaves them out |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| The checker replays marked steps by the offers that leaders write down | Stricter. `offers_unsent` is gone, so such a state fails the run, and states around an era get the game's limits. The leader is believed about its offers, as the promises say. On real processes a cheat's failed replay is still only undecided |
| nextest runs twice, for the group `simulated` and for the rest | The two filters are complements, so no test is skipped or run twice. No test at all still fails. The scripts' filter follows their new names. Some small clusters have two cores for four, with the same assertions |
| The judges of S1, S7, marks, T1, T2, T4, T5 and a prediction's bytes | Stricter. S9's excuse for marked steps is never used in a game without contact |
| The sweep that expected `first-steps-unfenced` | It became its three seeds, and 24 of the scene `cheats`, where any pass fails |
| Hockey's four ignored tests | Two run unchanged. The two of bursts are a trial with more holds, which CI still does not run |
| Tests of offers | Stricter. They look to 60 m, and compare fences |
| Planted bugs share one build | As strict, and a named test must now pass without its bug. Many seeds moved, since the stories did. Three bugs are new |
| `older-events-restored`, the first facts after a stop, the server's layers, a simulated run that never ends | Stricter |
| The runbook's test, paths of pages, fixtures, clippy's rewrites and the search for libraries | No assertion changed |

## The manual's rewrite

A script drew 25 lines with a limit, a warning or an upgrade step from the manual at `04a29ea8`, by their words. Thirteen were from the pages on recovery, backups, the store and restarting. **22 still stand, and three had lost a part.**
The reader then compared those four pages in whole, and found four more. All seven are back.

| Page | What was lost | Found by |
| --- | --- | --- |
| Recovery | A player can go back by more than five minutes if the store was away or `behind` | The sample |
| The store | `surefoot store` exits if its disk fails or fills | The sample |
| Floats | The test misses a function on which the two libraries happen to agree | The sample |
| Restarting | With one of three servers drained, another's crash stops play | Reading |
| Recovery | Run `adopt-store` from the build that the store's players belong to | Reading |
| Recovery | `merge-store` may need `--from-ca` | Reading |
| The store | Commands, kicks and deletions can be lost with the replicas while the store is away | Reading |

Limits that an error message states, such as that a backup cannot be a pipe, were left out. The other pages were only sampled, so they have probably lost some too.

## What was done about it

N2's judge again demands the favoured in a full view, and a view is full from 975 bytes. It then held in one run of `single`, seed 2200, with `LOAD=2000` on `b462ba7b`: 0 of 111,659 checks broke, and every other promise held too. A relayed player is a victim by the status alone, which still has no test of its own.
C1 names fences, and the page says how much the simulator checks. The known issues have pass 20's three finds. The rest of the third column is not done.
