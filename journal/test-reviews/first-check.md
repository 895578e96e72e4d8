# A check of replaced fault tests, and of the jump out of a call

Someone who had written none of these changes compared each replaced test with the one before it.

## The overload controller

| Change | Verdict |
| --- | --- |
| Three tests of logins under pressure became two | Stricter: more cases, and 2 s for an answer in place of 20 s |
| Returning from a rest, flapping, backing off, and fillers behind an endless queue | As strict or stricter |
| A slow leader stays if the others are 92% busy, where it was 90% | **Weaker**, and since mended. At 90% the leader handed over, probably because the others' average stayed just under the 90% that ended calm. Calm now ends at 88%, and the test is back at 90% |
| A slow network grows to 400 ms, where it was a step of 100 ms | Stricter on failovers, but it no longer tried a small delay. Both are now tested |
| Fillers resume within 130 passes of a queue's end, where it was 6 | Looser by design, which now holds fillers for 1 s. We took the rest for slack, and 106 failed: the controller remembers the delay for up to two intervals more |
| Every input is applied within a tick while shedding | Still so for a worker that is a tick behind. Under a standing queue it is four ticks: a looser limit, which is the new design, and within T6 |
| A crowded leader's newcomer is in by 0.5 s, and the endless hold on fillers presses all servers | As strict |
| The simulator's `limp` and `rush` | They had also made a worker 90% busy, and had lost that. It is back while the backlog lasts. Lateness is now measured, where it was declared |
| The suites' `--seats` are a sixth of capacity, where they were a fifth | The same room in all, since a worker no longer keeps back a sixth of its seats |
| T5 went by the limits that servers report | **Weaker.** Those had been settings, and had become the servers' own estimates, so a server could excuse any refusal. The harness now goes by `--seats`. Without them, a refusal counts only in a scenario that offers twice its sessions |

## Clocks

The four tests are stricter about tokens of a wrong date, but had dropped two demands. A token from a right clock must work while the leader's clock is
wrong, and a follower whose clock is behind must pass a login on. Both are tested again.

## Restores

| Change | Verdict |
| --- | --- |
| The simulator's restores accept no loss | Right, since the product's do not. But they had been its way to accept a loss for live leaders, which can still happen when a shard recovers at that moment. The fault `needless-loss` does so again |
| The checker tries receipts from the time of a restore | As strict. Such receipts were thrown away before. A hint must be a command that was issued, and the state must still replay exactly |
| An imported offline player is at the era's second tick | As strict: still one exact tick, and the one that S4 needs |

## The jump out of a call

`crates/net/src/sys/watched.rs` is not sound by Rust's rules, and cannot be made so: it drops frames without their destructors. We read it for what can go wrong in practice.
The jump point is never stale, a call's number is never used again, and the signal mask is restored. One race is narrowed: an interrupt that was already on its way could take
a held thread out of `exit`. Four hazards remain, and the file now lists them. The worst is a game that allocates in a server with another allocator than the system's, so the `Game` trait warns of it.

## A second check

Another reader, who had written none of these changes either, read each one's history. "Planted" means that we put the bug in and ran the test.
The other verdicts come from reading alone.

| Change | Verdict |
| --- | --- |
| The Reset test forges a long Input, where it copied one of the client's | As strict: the packet is smaller, and its number is still one that the client has sent. But **neither version caught** a planted client that heeds a Reset while states come, because the next state cancels the login. The test now looks at once, and catches it. Its comment said that no short Input earns a Reset. One for an empty slot does, and has a test |
| `no_packet_makes_the_game_look_at_a_quarantined_player` goes through `handle_player` | Stricter: it covers the packet's whole path. It fails when the guard in `prefetch` is taken out (planted) |
| `c-flickering-owner` no longer sets `node.follow` | As strict. The setting is gone, and the steps and limits are the same. Its takeovers must now make deferred steps too |
| The relay's probe goes to one follower, where it went to both | As strict, for the new design: each probe reaches the leader and exactly one follower, and both followers are drawn |
| "Make the replaced fault tests as strict as those before them" | It only adds or tightens. Two of its limits were taken back in "Record the two limits that the new design does not meet". The 90% has returned. The 130 passes before fillers resume have not, and stay looser than 106 |
| The lab's T3 accepts `copying` | With `--offline-players` it is a looser promise, which the documents state, and the copy must end within 600 s. **Without that flag it is weaker:** a shard may stay `copying` for ever, and the trial passes. The simulator excuses `copying` only in a run with offline players, and the lab should do the same |
| The checker excuses a second receipt for one era | Looser, but narrow and needed. The command must be from before a loss, and the session must already be in a later era. A test has both sides |
| The checker excuses a state whose receipt was still missing when a loss was accepted | Looser, and needed, since the receipt may tell of another history. Such states are still counted, as `CommandAfterLoss`. It is wider than it need be: a loss of any shard excuses the sessions of all. No test of the checker names it |
| `a_full_cluster_may_refuse…` has a cap of 15, where it had 20 | As strict. Four servers kept back a quarter of 20, so there are 60 places before and after, and the assertions are the same |
| The simulator admits everyone in runs with `limp` or `rush` | **Weaker.** The reason given is that a queue must not keep players from being read back, but the setting holds for the whole run. The `shortage` story has it too, so none of the three tries the default admission, and a worker that went on refusing after its queue had ended would pass. The read-back should wait for the fault's end instead |

## The checker, after a loss

A reader who did not write the change compared the checker of [A stale clock, and guessed commands](../decisions/stale-clock-and-guessed-commands.md) with the one before it.
Each wrong answer below was forged, and given to both. The rest comes from reading. **The new checker is not as strict as the old one.**
The false alarms that it cures were real, but wrong answers can hide in their place.

| Change | Verdict |
| --- | --- |
| A receipt from a later era ends the wait for receipts | **Weaker even with no loss, and since mended.** The checker took the server's word that the era had ended. With a forged receipt, a wrong state that was read back passed as `command_after_loss`, where it had broken S5. A loss must now have been accepted, or the state fails as an unplaced command. A test has this case |
| A state that no guess fits counts as `command_after_loss` | **Weaker after a loss,** and hard to avoid, since the commands' places are unknown. A wrong late state of the old era passes, and so does a wrong first step of a new era if a second loss comes before a read. Both used to fail. For an honest player's reply, this needs a full list of four commands and another that is unplaced. The state is counted, but later ones are replayed from it, and late ones before it count as `before_trusted_state` |
| A reply that may hide a command of an era's first step waits for a read | As strict if the read comes. **Weaker if it does not,** as when a second loss comes first, and more so than it need be. If the guess fits, the reply counts as checked, and the receipts up to its tick are forgotten. We had the new era confirm a command within that reply's steps, and then lose it, or list it twice. Both used to break S10. Both now pass, and **no count shows it**. Those receipts and marks are not guesses, so they should still be held against the reply. This is not mended |
| A command counts as dropped only while later eras begin with the last state seen | As strict with one loss or none. **Weaker with two,** and wider than it need be: any difference clears the verdict, even one ordinary step before the era's first reply. A server that went on confirming a dropped command then passed, where it had broken S10. The checker should ask whether steps without the command explain the difference. This is not mended |
| The placements of one read share a budget | As strict. A search that ends early leaves the read undecided, and cannot make it pass |

With the mend, a run that stays in its first era and accepts no loss gets none of the new excuses, and the simulator's seeds 0 to 1999 pass. A loss of any shard still counts for the sessions of all.
A pass with two losses is weaker evidence for S10 than it was.

## The shared store

These tests were tied to the design that ended with `34221ac`. This list is by the author of the change.

| Was | Is |
| --- | --- |
| `an_unreadable_offline_player_does_not_keep_its_shard_from_being_copied` | Removed: no copy holds offline players. The test of an export past an unreadable player stays, with the damage in the store's row |
| `a_stalled_disk_is_given_up_within_a_second_once_an_offline_player_waits_for_it` | No login waits for a server's disk. `a_server_that_alone_cannot_reach_the_store_gives_its_shards_away` takes its place, and allows 1.9 s where that allowed 1 s, since the store is across a network |
| The referee allowed 120 s for `copying`, and any time for a salvage, with `--offline-players` | Both allowances are gone: every run is protected within 10 s |
| An accepted loss excused missing offline players in the simulator | It does not. Only a rollback of the store does, and only in a later era |
| `--offline-players` had up to 20 times fewer on links with jitter | It has them all. The test is now `no_offline_player_is_lost_to_a_fault_of_the_servers_or_the_store`, with the same seeds |
| The simulator's T3 and S11 excused nobody | They excuse a player whose read was lost to an outage of the store, until that ends, as the promises now do. The meter adds up to 1 s to recover, as for any excuse |
| Simulator tests with one fixed seed | The same seeds, but the store's draws have changed what each seed does, so they may no longer meet the case that they were kept for |
| `a_loss_keeps_the_best_running_copy_and_servers_that_return_change_nothing` wanted offline players as the old copy had them | It wants them as they last were, which is stricter. A player who stays online shows that the best copy is still used |
| Four tests restored a backup into a new cluster, having removed the coordinator and the disks | They remove the player store too. The assertions are the same |
| Five planted bugs: `cold-store-left-out-of-a-snapshot`, `cold-stores-merged-after-a-loss`, `incomplete-copy-passed-on`, `last-complete-copy-dropped`, `offline-player-taken-for-new` | Their code is gone. The bugs named `store-*` break each rule of the new design |
| In `crates/disk`: the models and scripts had evictions and reads of the cold store | They have the journal's operations only. `a_torn_frame_is_cut_off_and_the_cold_store_catches_up` is `a_torn_frame_is_cut_off` |
| `a_cold_store_from_another_time_or_directory_is_noticed` | `a_head_from_a_later_time_or_another_directory_is_noticed`, for the file that is left, and `a_dump_that_is_old_or_half_restored_is_never_believed` in `crates/store` |
| `a_cold_store_that_has_lost_its_whole_journal_is_kept` | Removed with the cold store. `a_crash_loses_nothing_and_damage_never_gives_a_wrong_answer` damages the file of `surefoot store` |
| `a_shard_that_is_set_aside_keeps_its_copy_and_its_offline_players` | `a_shard_that_is_set_aside_keeps_its_copy` |
| The lab's partition of a server cut it off from the other servers and etcd | It is cut off from the player store too, which is stricter |
| The lab did not read back an offline player whose login had begun and never got in | It does, which is stricter |

## The checker is told the commands

[The change](../decisions/told-commands.md) mends the weaknesses under "The checker, after a loss", the two excuses after a loss under "A second check", and the simulator's admission. The verdicts here are the author's.

| Was | Is |
| --- | --- |
| `a_burst_that_outruns_the_marks_is_judged_once_its_receipts_have_come` | `s10_a_burst_that_outruns_the_marks_is_held_against_its_receipts`. A read now tells the commands, and a dropped one breaks S10, where it broke S5 |
| `receipts_from_a_later_era_do_not_say_that_an_earlier_one_lacked_the_commands` passed with states excused | It has a read, and no state is excused. Without the read, the run fails |
| `a_receipt_from_a_later_era_excuses_no_state_unless_a_loss_was_accepted` wanted an undecided state | It wants S5 |
| `s10_two_receipts_for_one_era_are_excused_only_once_a_loss_has_ended_it` | `a_second_receipt_for_one_era_needs_a_later_era_that_lists_it`, which is stricter |
| A cheat's command that is answered late was excused if another hid it | It breaks S10 either way |
| `rough_runs_pass_and_every_step_is_shown_once` tested a callback that no harness used | The callback is gone. The test wants the replay to reach the run's end, with no state undecided |
| The checker's rig numbered commands by their keys | It numbers them in order, as a server does, since gaps are now violations |
| `a_session_that_cannot_be_read_back_is_lost`, and a stall that was promised to end, broke S1 | They fail the verdict `read-back`, and count in `sessions_unanswered` |
| The rig of `testing/load` trusted predictions | It replays by itself. The tests in `replay.rs` still do both |
| Simulator seed 5508, which no longer reached its bug | A direct test in `node/src/health/ejection.rs`. It fails if a lull of 300 ms is taken for the same trouble, as the bug did up to 600 ms |
| `only_a_slowed_session_waits_before_its_steps_are_repeated` | Removed with that wait. `a_slowed_session_is_sent_digests_until_the_overload_ends` tests what replaces it |
| Simulated limps, rushes and shortages admitted everyone | They use the real admission, and a shortage fails if it kept anyone out. |
| The planted bug `retried-command-applied-again` mangled the key | It leaves the key alone, and a retry does not look for it |
| `store-two-disks`, as first written, expected PostgreSQL to come back with no operator | It has a `promote` at 36 s, since the promise allows logins to stall. Its faults, load and verdicts are the same |

## Two pinned seeds

The verdicts here are the author's.

| Change | Verdict |
| --- | --- |
| Seed 5113 became `takeover::a_draining_server_is_not_taken_back_in_place_of_one_that_failed_lately` | Stricter. It fails without that rule of `copyset.rs`, and the seed no longer did |
| Seed 1265 became `store::an_export_that_a_new_era_overtakes_shows_nobody` | Stricter. It fails with the planted bug `store-09-reads-outlive-an-era`, and the seed no longer bit |
| `complaining_of_each_server_in_turn_leaves_one_fit` is unchanged, but its cheats are now [damped](../decisions/flap-damping.md) after their first move | It no longer reaches the last server. The test of a lone player who plays between complaints does, since it needs six moves among three servers |
| `a_command_may_be_put_off_by_an_import_only_before_the_login` now [tells the checker](../decisions/told-imports.md) of an import | As strict. It tells in both cases, and the one that must fail still does |
| In `a_second_receipt_for_one_era_needs_a_later_era_that_lists_it`, the salvaged copy makes the step that applies its command | As strict. The old copy had a command without its step, which no server can have, and which the checker now rejects |
| `a_command_that_is_issued_while_a_state_waits_is_not_that_states` also issues it in the microsecond of the state's arrival | Stricter |

## A third check

A reader who wrote none of the changes since `34221ac` went through them all. [The verdicts](third-check.md) have a page of their own.

## Poor links

[The journal](../decisions/poor-links.md) has the reasons.

| Test or check | Change |
| --- | --- |
| The lab's count of inputs dropped across a throttle | What a burst on the player's own link cost, when the player did not feel the throttle, is reported apart. A new test shows that the same losses count once the player is held up |
| `a_client_overtaken_by_fillers_gets_ahead_again` | It demanded that the client had been corrected. It now demands that it has not |
| `through_a_failover_it_predicts_to_its_limit…` | The outage is 2.4 s, not 2.2 s, so that it still reaches the limit, which is now 235 inputs |
| `inputs_that_could_not_be_made_are_not_forgotten` | It expects 300 less that limit, as it did when the limit was 200 |
| The client's fuzzer | The prediction may be twice the limit ahead, since unplayed ticks do not count against it |
| The unit tests of `repeats.rs` | A burst is now told, not guessed |

## The lease by majority

[The journal](../decisions/lease.md#two-halves-of-one-quorum) has the reasons.

| Test or check | Change |
| --- | --- |
| `one_silent_server_or_any_number_of_retired_ones_end_no_lease` | Excusing two servers of four was the bug, and the opposite is now demanded. `a_silent_minority_ends_no_lease` has the rest |
| `a_loss_keeps_the_best_running_copy_and_servers_that_return_change_nothing` | Two of three servers die, and a fourth is new. It now demands a refusal that names the two, and then gives `--absent-are-stopped` |

## Four seeds of 100,800

[The journal](../decisions/four-seeds.md) has the reasons. Nobody but their author has checked these two yet.

| Test or check | Change |
| --- | --- |
| The simulator's count for S8 | A stranger no longer gets the copy that the network makes of an answer |
| The checker's search for a salvaged copy | It tries the payloads that were applied, as well as a cheat's rivals to them |

## What a studio installs

No limit, timing, load or seed changed. [The journal](../decisions/sdk.md) has the reasons.

| Test | Change |
| --- | --- |
| `wasm and native give the same bytes…` | It calls the general `replay` of any game's wasm, in place of Skyreach's own. The scripts and the comparison are the same |
| `the_rust_client_plays_through_a_kill` | The client's longest pause is now counted by `Player`, from the same start. Its summary has a fourth figure, as the C client's has |

## Two tests that fail on starved cores

Beside two optimised builds, which took over 80% of the cores, `a_loop_costs_one_server` and `a_rolling_restart_of_every_server_drops_no_input` failed because a fault had no victims. Both trials kept every promise that they judge.
In the first, the failover was over before the lab saw the server end, so its players already counted as another's. We have not found the cause of the second. Neither test has been changed.

## A test that failed by chance

`two_servers_are_added_and_take_their_share` allowed the busiest of five servers 18 of 60 sessions, and failed in 12 of 84 trials. Each cluster draws its own shard key, and an idle one evens out shards, not sessions.
It now allows the busiest 1.2 times the mean of shards, and wants players on both new servers. The load, timing and seed are the same. If one new server took nothing, the old limit could pass, and the new one cannot.

## A sixth check

A reader who wrote none of them went through that change and two others. [The verdicts](sixth-check.md) have a page of their own.
