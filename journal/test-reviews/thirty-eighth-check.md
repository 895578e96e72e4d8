# A thirty-eighth check of the replaced tests

A second reader, a model that wrote none of it, read the changes of existing tests, judges, scripts, planted bugs and promises from `588d2170` to `ff4fb5b0`. It only read, in about ten minutes, and only skimmed the vectors, the SDKs' tests and the tests of the deployment.
It compared the names of all tests on both sides. Eight are gone, and each has a successor. None is newly ignored.

## Laxer

| Change | Now |
| --- | --- |
| F4 was eased after the check had broken it: figures might be ranked 0.2 s before | View servers rank figures for every view again, and the promise has its old words. A test shows that |
| The check's judge of F4 asks only that one view in five is right, and lets a figure that is hidden or too far stay named in the others. It starts afresh at a gap or a partial view, and has little to judge where it does not know the watcher's place | **Still laxer** than the promise |
| A player who hides may stay named for 0.2 s | **Still laxer** than `5205a21d`. The manual and the changelog now say so |
| The check and the simulator judged figures only with the largest budget, though the default had failed | The known issues say so. **Ranks are still not judged with the default** |
| Every run of the lab with a throttle used the old pace, which is no longer the default | One case of one test has the default, and asks only for safety. **T6 and T8 on real processes, and the gate on instructions, still have the old pace** |
| A replay's last step is checked by 16 bits, not 32 | The promises now give the odds |
| `the_bytes_sent_never_rise_with_the_level` held two players against a constant, above what they now take | A rise is judged against the measured figure again. Only their fall goes by the constant, and ten players have both limits as they were |
| The planted bug `ejection-while-all-are-slow` removes three guards, where it removed one | **Still laxer.** It does not show that each is tested |
| The client's fuzz target lets a tick fall at a new connection, if the game is told of a loss | The promises now have that exception to S3 and S9 |
| It is newly not promised that a player keeps a change of facts that was never confirmed | **Still laxer** than `5205a21d`. The page on facts already said so |
| The lab's `nearest_share` counts a player who is named but not sent, and samples an eighth as often at 20,000 players | **Still laxer.** N2 judges how often each is sent, and every sighting is still checked |
| The check's game has version 6 of the table | No schedule loads one of version 5 |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| W1's judge has no allowance for slowed time any more | Stricter |
| The gate on instructions is 5,469 and 10,449, from 6,140 and 10,507 | Stricter |
| A reply that a client cannot use settles no input in the lab's meter | Stricter |
| A lean player takes a reply without a digest, and a new owner's | As strict. Every byte of the codes must be the script's, and lean and real players must still give the same report |
| The checker and the witness lay codes that follow a lost reply on a replay of that client's inputs | As strict. The result is judged like any state |
| The check's client records a digest on a prediction only if it matches | As strict. It did not predict before, and half of the logins still do not |
| The models of the lease and of the roll call have departures | Stricter. The old bounds and flaws still run, beside three new flaws |
| Two tests of retirements run for departures too | Stricter |
| `a_server_retires_itself_only_if_it_was_drained` kills where it stopped | As strict. A new test asserts the side of the stop |
| `a_leader_that_is_only_late_keeps_its_shard`, and the controller's test of `is_failing`, are replaced | They asserted the opposite of T7. Beside busy peers nothing may move, as before, and one long stop still moves nothing |
| The tests of lateness and of the trace under jitter turn balance off | As strict. A new test has jitter with the defaults |
| A new owner's one whole state is two tests | As strict. One demands none, and the other keeps the old assertions |
| An input goes three times, not four | The test follows the product, which now tolerates one loss fewer in a row |
| A step of Skyreach must take under six bytes, not nine | Stricter |
| The test of thinned logs writes the earlier format itself | As strict, with a negative case added |
| The largest view's test has moved to the new format. `last_view` sorts by true distance | As strict on who is in view. A view has no order any more |
| The test of AF_XDP's failed link gives the interface an address | As strict, with its new companion |
| memif's test also demands that shards move away | Stricter |
| C8 says that the log names each slower mode, where it said that nothing falls back | The old wording was untrue |
| Two planted bugs of figures have new seeds, and four others follow renamed code | The same bugs |
| Simulated runs with a stop, an odd number of players or a shared trouble take another course | No judge changed |
| Tests of bundles name the wait that was the default. Literals, signatures and lists of tests follow the code | No assertion changed |

## Afterwards, with no second reader

The two tests of a jittery link in `lab/bad_machines.rs` failed in a full run at `8394d9ea`, where other tests made the two good servers 24 to 30% late. In a fleet so late, placement waits 15 s, and the trace rightly blames other causes too.
Both now run alone. Their assertions, load, faults and seeds are unchanged.
