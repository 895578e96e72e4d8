# A thirty-ninth check of the replaced tests

A second reader, a model, read the changes of existing tests, judges, scripts, planted bugs and promises from `c917e6fb` to `0d7a0832`, and the rewrite of F4's judge before that. It wrote only `0d7a0832`, so **the new figures of the gate on instructions have had no second reader.**
It only read, and only skimmed the vectors, the SDKs' tests and the Go decoder of views. It did not read Hockey's new tests, or the judge of riding.
It compared the names of all Rust tests on both sides. Three are gone, and each has a successor. None is newly ignored, and one new test expects an open bug to fail it.

## Laxer

The worst come first.

| Change | Now |
| --- | --- |
| In a game with contact, a failed replay across a mark and a filler is `offers_unsent`, which fails no run | **Laxer on S1, S4 and S5, for those games.** Any filler will do, a failover's too, and not only a goodbye's. `History::prepend` and `append` excuse a state from before or after an era without asking whether an offer is missing, in the simulator too. They and `History::find` check no limits either, though the manual said so. It now says what is checked |
| The same game's cheats | A cheat's failed replay is undecided even without a mark, unless a leader told its steps or every offer was heard. So on real processes, mostly the game's limits judge a cheat |
| The gate on instructions is 5,698 and 10,554, from 5,469 and 10,449 | **Laxer by 4.2 and 1.0%,** after it had failed. [169 of the servers' rise are wanted](../decisions/checked-replays.md#what-it-costs-in-instructions). The rest, and the generator's, are not traced |
| `among_noisy_machines_only_one_that_is_far_later_loses_its_players` | **Laxer,** to fit the new design. A worker that is 15% late has 40 s to be emptied, not 25. Eight late seconds cost a step, where they cost nothing. A stopped worker's rest is asserted for 18 s, not 50, and the rig no longer refills it. T7 keeps its words, and [held in none of six turns](../decisions/bad-machines.md#t7-with-these-rules) on a crowded host |
| F4's judge, as `c917e6fb` rewrote it | Stricter than the one before: every view must be right, and now at every budget. **Still laxer than `5205a21d`:** a partial view may keep a figure that is hidden or too far, and up to half of a crowd's views may be partial. A kept figure whose source has no sighting in that view is not judged for range or hiding, and counts as the nearest |
| `ejection-while-all-are-slow` removes one guard again, and each guard has a patch | Stricter on the guards. **But a unit test now catches it,** so it no longer shows that the story `shortage` can find a breach of T6 |
| While a generator is behind, superseded states with fillers skip the client | S1 to S6 still judge each one. **S9 judges one correction where it judged several,** and `corrections` and the client's work are understated. The meter counts such a state as received. Only the lab does this |
| The lab's judge of rewinds, in a game with riding | It judges neither where a rider is, nor whether one is left out. The simulator and Hockey's tests do. Other games are as before |
| S9 allows a correction for a marked step, and for the steps that were then unconfirmed | A new exception, only in games with contact. The promises say so |
| `crowd-square` has six servers, not four, and `crowd-250`'s view server has two cores | Their limits stand, on more hardware. `crowd-square` still misses them |
| `plans/million.toml` has 100 servers for 80, and its fifth 26 for 16. Generators rehearse, and no longer ask servers for statuses. Across a slow network they send fewer datagrams | No judge changed, but **the load on each server is lighter.** New figures do not compare with the old. `plans/fifth.toml` is merged into it |

## Promises against what was shown

| Promise | Verdict |
| --- | --- |
| S3 and S9 no longer except a cluster that was replaced by an empty one | **The product still goes back there,** by design, and the client's fuzz target allows it once for a key. The promise has `5205a21d`'s words, and is untrue in that case. The known issues now say so |
| C1: no client can leave a body out, and the simulator checks all of it | **More than was shown.** A cheat [passes a guard before its first offer](../bugs/first-steps-unfenced.md) in 3 of 200 seeds, and the passing test plays only the first 30. A client may put an offer off for 0.4 s. One body of 5% of the offers is held against its player's states, and none at the gate |
| N4: the simulator and the lab check it | **More than was shown.** The lab accepts any of 36 lines that a rewind could have, and only the trial `crowd-shots` fails on it, which has no reported run. The simulator accepts any cut. The one test against real rewinds skips the moments of views that the budget left out |
| N1 covers everybody whom a view names | Stricter, and the simulator judges each view as it leaves. The lab judges only those who are sent |
| A player keeps the facts that it has learnt | Restored, with a new judge in the simulator. `world-unconfirmed` has not yet passed whole, and the mend for restarts has had no independent check |
| S10 no longer gives its odds | The 32 bits are back, and a test shows both halves. A wrong replay still passes once in 2³², as at `5205a21d` |
| W2, N2 and W3 keep their words | [Pass 19](../../reports/promises/19-d07d1808.md) broke each. The known issues say so |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| `--rehearse` | As strict. The same code makes and judges each step, and a scene is used only from a state that is equal in every byte. The wait for generators is longer by the run's duration |
| A late generator keeps replies in piles, and lets stragglers wait | As strict. Arrivals and schedules keep their times, and every reply is checked |
| A fleet's generators learn owners from the first machine, which asks the servers in turn | As strict. An epoch changes with its leader, and one server's view still times each repair |
| A lease's questions are spread over ticks | Safe by reading. Each carries the time at which it leaves, and a waiting answer sends the rest at once. No test of leases changed |
| The lab's `nearest_share` counts only those who were sent, and `crowd-near` demands it | Stricter than `c917e6fb`, and as strict as `5205a21d` |
| The simulator judges figures at the default budget. The check judges bends, with a forgery | Stricter |
| The client's fuzz target goes by the key and the exact lost tick | Stricter than `c917e6fb` |
| An input goes four times. A follower holds whole digests. The test of thinned logs uses the real thinning | Stricter. They are `5205a21d`'s tests again |
| The story `overload` fails on over 100 fillers in a cut, and has two more tests | Stricter |
| The story `facts` judges what workers are given, and ends with a restart during a change | Stricter |
| The simulator's servers pass on appearance, outfit and visibility | Stricter |
| The search for a rewind's state is shared with C1 | As strict |
| Three tests of ciphers run at each width of lanes | Stricter |
| `crowd-shots` does not demand zero jumps | It is new, and the other trials still do. The known issues have the jump |
| Planted bugs of views, replays and the client follow moved code | The same bugs, as far as reading shows |
| Hockey's tests have a cluster's weight in nextest. Vectors, literals and signatures follow the code | No assertion changed |

The reader found no new loss or wrong answer in what it read of the lease, the gate of facts, thinning and the log of offers.

## After the reading

`a_damaged_file_neither_objects_nor_vouches` failed once: its server held nothing yet, so it left at the stop, and nobody waited for its word. The test now waits until that server leads again.
Another model read that change and found it as strict, since it only adds a precondition. Nobody else has read the generators' turns at reading, or the rule that one late echo slows no time.
