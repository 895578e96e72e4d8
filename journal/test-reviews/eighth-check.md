# An eighth check of the replaced tests

A reader who wrote none of them read the tests that the fixes of shortages, pacing, large pages and lossy copies changed, and those of [the stricter checker](../decisions/stricter-checker.md). One had given something up, and has it back.

| Test | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `a_session_that_sends_no_input_never_trails_by_over_half_a_second` | No | **It was not.** It had stopped judging the first 54 ticks. It judges them again, now at five phases of the sweep |
| `players_who_come_back_after_two_kills_lose_no_input`, with 250 players a core in place of 1,500 in all | Yes, on small machines. With 1,500 on two cores, one run had 7% of its inputs on time, and T2 is not promised in a shortage | Its assertion is the same, and from six cores up so is its load. We did not check that 500 players show the old bug. Two of the node's tests cover its causes |
| `a_server_that_loses_most_of_its_packets_gives_its_shards_away`, with 40 seeds in place of 10 | No, but its seeds no longer showed an open bug | Stricter: the first ten are still among them |
| The grace of the client's test owner, 65 in place of 50 | Yes, once a real owner's was 65 | No assertion changed. The node's tests hold the real grace to S11 |
| `what_a_burst_costs_is_put_down_to_a_throttle…` | Yes: it tested an excuse, which is gone | Stricter: the same bursts, of 36 to 38 packets, must now cost nothing |
| `bursts_hide_neither_a_throttles_losses_nor_a_short_delay` | Yes: a cut of 0.45 s must now cost no input, so it lasts 0.6 s | Yes. Its case of a short delay tested only the excuse. Every drop now counts |
| The copy over a lossy link | No | Yes. It kept its seed and limit. Seven more seeds were added, taken out because they failed, and put back once [that bug](../bugs/late-replies-move-shards.md) was mended |
| The export over 12 Mbit/s, and the other expected failures that became ordinary tests | No | Yes: only their files and messages changed |
| The checker's | No assertion changed; the rig can now reply from a second port | Stricter |

## Do the new trials pass by luck?

We ran each on two cores of a busy machine. They are too few runs to rule out a rare failure.

| Trial | Passed | |
| --- | --- | --- |
| `heavy` with 75% of the bandwidth | 4 of 4 | The worst pause was 1.05 s of 2. One run missed the 20 ms, which it does not assert |
| Returning players | 3 of 3 | It asserts that no input is dropped, so other work that starves its cores could fail it |
| Mobile players across a throttle | 1 of 1 | It asserts only safety, so it cannot fail for its known issue. It shows that bug only by a missing note |

## A sweep that asked for too much

`heavy-lab sim --faults rush,gale,crash,pause,bounce,limp` failed 16 seeds of 100, and none lost or forked a state. `--faults` put those faults into whichever story a seed drew.
Ten seeds had overlapping crashes in `blackout` or `poison`, which allow no stall at all. Six had a gale, in which every link loses up to 80%, in `within`, which holds T3 and lets no command wait for 2 s. Neither is a single fault.

With `--story beyond`, 200 seeds of those faults pass, and so do 200 of `within` without the gale. A seed now tells `beyond` unless its story allows every fault that is named, and 600 seeds pass.
No earlier test named faults without a story, so none has changed. The new one is `named_faults_are_told_only_in_stories_that_allow_them`.
