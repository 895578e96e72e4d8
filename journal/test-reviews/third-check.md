# A third check of the checker, and of replaced tests

This continues [the first two checks](first-check.md). A reader who wrote none of the changes since `34221ac` compared the checker with that of `087c4b6`,
and each changed test with the one before it. The reader did write the mends named here, and nobody else has checked those.
"Planted" means that we put the bug in and ran the test. The other verdicts on tests come from reading.

## The checker

We drew a million short histories of one player, and gave each to both checkers. A history is two to ten random acts and a last read. The acts are honest and wrong ones:
steps, fillers, late replies, rival payloads, rollbacks, changed states, commands with true and false receipts and lists, losses, and five ways for an era to begin.
We read the shortest of those that only the old checker objected to, and found three gaps. Each is mended, and has a test.

| Wrong answer that passed | Why | Mend |
| --- | --- | --- |
| A command is applied before the tick that its receipt names, and the run ends before that tick. **This needed no loss** | A receipt was judged only once its tick was reached | It is also judged once its era has applied the command |
| After a loss, a false receipt is listed by the next era, whose state plainly lacks the command | Where an era came from was traced only if its first reply was at its very first tick, with a state that had been seen | It is traced from reads too, and across fillers and unheard inputs |
| A command that is promised for an era's first step comes a tick late, and the era's first reply counts fillers that it cannot have had | Any first reply but one was taken for the sign of an import | An import must show as a step that is no filler |

The old checker objected to 428,120 histories. Of those, 14,783 passed the new one before the mends, and 7,302 do now. All of these have a new era. By the samples that we read:

| How many | What they are |
| --- | --- |
| About 6,570 | False alarms of the old checker: a new era applies a command that the last one had left pending |
| About 530 | Receipts that one of the first two excuses below covers |
| 2 | A cheat's command shows in the same microsecond as it is issued, and before it. The checker goes by the clock, and the old one went by the order of calls |

So the old checker still objects to some histories that today's passes. For most, a right server could have made the same record. These excuses remain:

- **An import.** Until a reply of an era arrives, a receipt for its first step may move on by a tick. The checker is not told whether an import was asked for, so it allows that after any loss.
  If the first reply does show an import's tick, a read of the tick before it passes with any state.
- **A salvaged copy.** A receipt from before a loss passes if a later era lists it, and that era's origin cannot be traced. The loss may be another shard's, but this player must have had a new era.
- **The first state of an era** is taken on trust, and so are the reads of an era in which no reply arrives.
- **A receipt for a tick that is never reached** is not judged, unless its era applies the command elsewhere.
- **A cheat's states** may stay undecided. They are counted.

The first two have [since been replaced by replays](../decisions/told-imports.md). The last three were in `087c4b6` too. By our reading, no verdict of `testing/load` is looser than it was there, but for the logins that the promises let wait for the player store.
A read-back with no answer has another name, and still fails a run.

## Changed tests

| Change | Verdict |
| --- | --- |
| A simulated backlog ended with the play, because seed 98 failed with one that lasted for ever | **Weaker, and taken back.** It changed the workload of a test that had failed. That seed passes without it now, and so do 2,000 seeds of the same faults, one at a time. The likely reason is that admission has since learnt to take back its own players |
| The handover from a server without the store may take 1.9 s, where one from a stalled disk took 1 s | The 1.9 s is no looser: the old test waited 1 s before it asked, so it allowed 2 s from the fault. But the new test was **weaker, and is mended**. It checked only the server's condition, and then waited up to 10 s for an answer. The shard must now have moved, and the read be answered within 2 s of the cut |
| The simulator excused every innocent quarantine in a run, once one replay had met other rules | **Wider than S10, and mended.** It now excuses no more players than met them. It compares counts, not names |
| A late leader keeps its shard, and a failing one does not hand over to servers that are 92% busy. Two tests wanted the opposite | Changed with the design, which ejects nobody for lateness and moves no shard to a worker without room. The 1.7 s for a handover is the same |
| A worker fails only if it is stopped for most of its time, and a test of relapses waits 2 s for an ejection, where it waited 1 s | Looser for the same reason |
| `only_a_slowed_session_waits_before_its_steps_are_repeated`, and the test of the copy's budget | Gone with their code. Digests have a test, and the witness a forgery |
| `a_thread_goes_on_after_each_kind_of_call_is_abandoned`, and a wait for the fingerprint's thread to end | Gone with the jump. Crashes have a test in its place, and loops and hangs are tested on real servers |
| Seed 5508 became a direct test | As strict about the rule, and no change of the draws can disarm it |
| Seed 1265, of an export that a new era overtakes | **It no longer bites** (planted), nor does any of 2,500 others. A new era now cancels such reads, which has a direct test and a planted bug |
| Seed 5113, of a draining server that is taken back as a follower | **It no longer bites** (planted), and 3,800 others fail no more often with the bug than without. That rule of `copyset.rs` has no test. Not mended |
| Half of the simulator's blackouts became poisonings | The same judgements, but half as many blackouts in a sweep |
| The referee's allowances for copying, the excuse for missing offline players, the lab's `copying`, and admission in overloads | Stricter |
| A sealed disk is proof | Changed with S12. Every earlier case of the quorum's test is kept |
| `crates/disk` | As strict for the journal. A head from an earlier time is no longer tried, where a cold store from an earlier time was. The other cases went with the cold store |
| `a_loss_keeps_the_best_running_copy_and_servers_that_return_change_nothing` | Stricter for offline players. **Weaker for the replica's copy:** it wants the online player to exist, and compares no state that came from a replica. Not mended |
| Planted bugs | Stricter, since each names its promise. The five that were removed went with their code |
| The checker's own tests, the witness, and the rigs of restores | As strict or stricter |

Wider sweeps of two tests' faults found failures that the tests' own seeds miss:

- With the faults of seed 5113's test, 6 of 3,839 seeds are not protected within 10 s, and 7 of 4,000 at `34221ac`. Each of the six has four live servers, a limp that ends, and then one link that is cut for ever.
  In seed 2421 the server that limped is still ejected, which lasts 30 s, and an ejected server is never chosen as a second follower.
- With the faults of `servers_short_of_time_keep_every_promise` in the story `beyond`, 2 of 2,000 seeds fail. Seed 737 is not protected within 10 s on a link that loses a tenth of its packets.
  In seed 1655, a cheat that keeps logging in falls 2.56 s behind during a backlog, which breaks S11.

## The tests of the five wrong answers

Each test was ported back to `34221ac`, with no change to the product there, and fails.

| Bug | Test | What the port needed | How it fails |
| --- | --- | --- | --- |
| A build with other rules forks history | `a_successor_with_other_rules_takes_the_true_states_from_the_other_follower` | The rig's switch for other rules. An assertion on a new counter was left out | S1: a new owner's state does not extend tick 41 |
| A follower's replay is unguarded | `a_follower_never_runs_the_game` | The same | The game's panic ends the follower |
| Several poisoners stall shards | `no_shard_stalls_when_players_end_every_server_at_once` | Nothing | 27 of 32 shards are stalled |
| Servers go on in an old era | `servers_that_are_cut_off_together_stop_before_a_new_era_begins` | The simulator's fault `island`, and its judgement | Seed 0 breaks S1: a leader answers in the old era |
| A long link loses inputs | `a_player_on_a_long_link_loses_none_of_its_first_inputs` | Nothing | 21 fillers, over a round trip of 400 ms |

Since this check, an ejected server may be a second follower, and [longer sweeps](../decisions/long-sweeps.md) have been run.
