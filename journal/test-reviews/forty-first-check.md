# A forty-first check of the replaced tests

A second reader, a model that wrote none of them, read the changes of existing tests, judges, scripts, settings of the test runner and promises from `ee824dc8` to `3c3eef96`. It only read: it built nothing and ran nothing. What it says of runs is their authors' word.
It read new tests only for what could fail by chance, and left out the new schedules of `testing/promises`, the simulator's chains and trials, three new files of the node's tests, the new kits, and about half of the 37 new scripts.

## Laxer

The worst come first.

| Change | Now | To make it strict |
| --- | --- | --- |
| `an_orderly_stop_just_after_a_loss_stores_everybody_in_the_new_era` | **The test is unchanged, but the product was changed to suit it.** It failed once player 0's turn to be saved fell at the cluster's start. Turns now go by the hash of `!id`, which gives that turn to another ID. Nothing shows whether the failure was the test's or the product's | Add the case of a player who was saved before the loss, and trace it if it fails |
| Three tests of the way back from an upgrade are deleted from `tally/patches.rs` | Two have stricter successors on real earlier releases, and the third asserted a refusal that is mended. **But without git's history all 19 tests of `upgrades.rs` are left out, and CI still passes.** The old three always ran | Have `.ci/run` fail if the two commits are missing |
| `a_server_that_has_missed_a_patch_changes_no_fact_until_it_has_asked_the_coordinator` | It waits for a refusal that says "the store has the change", where it read the change back. That follows from the mend of reads. But its comment says that no read may show the change, and nothing asserts that | End with `assert!(!stale.facts().is_ok_and(\|it\| it != before))` |
| The dashboard's test of a stalling server | It also takes "ejected", with no share. **No test now demands the line "is late for N% of its inputs",** or the share in that server's row | Add a case to `figures.test.js` with a fit server that has a `breach` |
| The checker: a search among offers that runs out of steps | It is `too_many_paths`, where it could be a violation. That still fails an honest player's run. A cheat's wrong state passes if it keeps the game's limits | In `count_undecided`, count that reason for cheats too, in a game with contact |
| The simulator's judge of needless eras | It excuses the first takeover of a shard that has had no leader and has a last loss. The node does that by design after `adopt-store`. But the excuse holds in every story except `within`, though only chains adopt | Also demand that the run has adopted a store |
| The test of `command-waits-out-faults` | Its seed stopped failing after a change of timing. Its successor shows the longest wait, but not the sum of the waits, and the seed is no longer run | Keep seed 70,006,065 as one that must pass |
| Three planted bugs follow changed lines | They plant the same faults, but the two of `store-06` were not run again, and timing has changed | Run `cargo xtask planted-bugs` on the three |
| Eight of the new scripts say "It shows only in some runs" | So no outcome fails them. Three of those bugs are to stay open until their scripts pass, and CI will not say when they do | Drop the line from those that show in every run |
| The scripts of `late-server-keeps-shards`, `link-limit-stays` and `recovered-server-stays-empty` | They were added, and deleted with the mends, **without a run on those.** Their pages say so | Run each once |

## The testers' scripts that were adapted

| Script | Verdict | To make it strict |
| --- | --- | --- |
| `repeated-kick-misses-token` | **Laxer.** It asked the third server for a token to prove that its date trailed, and that now makes it follow. So it counts eight trials unproven, for three proven ones, and can be right although no server trailed. It did show the bug on the old build | Learn that date in a way that does not confirm it, and count only trials in which it trailed |
| `relay-secret-ejects` | Stricter in its aim, since the false relay now echoes the worker's nonce. But it sends none if no answer comes within 20 ms, and can then be right for the wrong reason | Be undecided unless most reports had a nonce |
| `slow-disks-spoil-seals` | It was changed after it had failed, with nothing lost. The reason is sound: it left down a third server that ended later. Its verdict on losses stands. **But shards may now stand for 38 s, where they had 16.** Seals took 13 to 16 s | Demand play within 25 s of the crash |
| `commands-overload-players` | The copy has half the players, workers and shards, and was undecided, so it shows nothing. The repository has the full size, and the bug stays open | |
| `empty-shard-lacks-facts` | The same. Its kit only passes a new argument | |
| The 32 that were taken into the repository under their own names | They differ in comments, imports, style and the line on chance | |

## What may fail by chance

The likeliest come first. All is by reading, for 32 busy cores.

| Test | Why | The smallest cure |
| --- | --- | --- |
| `servers_that_are_told_to_stop_as_they_switch_still_seal_their_disks` | The seal takes milliseconds. A SIGTERM that comes later waits through the `exec`, and ends the new program by the signal, so there is no exit code | Also accept an end by signal 15. The bug's exit with 1 still fails, and so does a restart without seals |
| Twelve older scripts of mended bugs | They must pass at their first try, and **now run among 37 more scripts,** some of which overload servers. They are given one core each. `outcomes-stall-worker` allows a pause of 0.25 s | Add them to the filter of mended bugs in `.config/nextest.toml` |
| `survival-claimed-after-crash` | The bug lasts for about a second, and the script waits for half of it and then starts a program. If that is slow every time, the bug seems to be gone | Be undecided if no answer came within 1 s of the kill |
| `newcomer-reports-stall` | It asks for 2 s from the server's start. A server that takes longer to listen seems right | Count the 2 s from its first answer |
| `retries-exhaust-data-plane` | It goes on after 80 s although the files have not run out, and is then right | Be undecided if the count is still rising |
| `half-known-tile-offered` | It needs a skew of 8 ms to decide which frame comes last. A busy machine's jitter is as great | Add the line on chance |
| `a_deadline_that_has_passed_stays_past_when_the_clocks_are_set_back` | A fall is noticed only after a firm date, and the test waits only for protected shards | Wait for the world time, and then for a second, before it sets the clocks |
| `every_state_replays_on_far_links_that_lose_bursts_and_go_away` | It allows no undecided state, and demands a correction within 8 s. Stalls lengthen the gaps that the checker must search | Run it 20 times under load. A failure is a bug of the checker, so keep the limits |
| `goes_back_from_servers_that_never_start`, and the test of the first row | `--wait-s=10` also limits the wait for the world to settle. If that runs out, no server switches | Give 30 s |

The other new tests of Rust that were read wait for conditions, and take their ports on addresses of their own. The tests from `5205a21d` have run only on its release programs, and CI builds others.

## Promises

| Promise | Verdict |
| --- | --- |
| C1 | Stricter. It excepts an owner with no view server in touch and a barred player, where it excepted anyone who got no offers. Open bugs break it, as the known issues say. **`LIST.md` still has the old exception,** "unless it has had none for 1.5 s" |
| S11 | The words stand. But by its author's reading, the mend for distant players gives a client that confirms late a hold of 2.3 s after a planned move. The known issues have that, and the row on hanging in mid-air in `SECURITY.md` does not |
| `SECURITY.md` on relays | It admits more: whoever takes one over can have a server hand its shards over. That was true before |

No other promise's words changed.

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| The checker goes by the offers that leaders told of, and no longer tries guesses | Stricter. A deposed leader's steps no longer replay, a mark that nobody told fails a cheat's run too, and a cheat is excused only by an offer that it could have named |
| The check of the promises | Stricter: it gains judges of offers, step codes, short deadlines and rows. Its new excuses need `--from`, or concern only its one new hoarded player. Of the new judges, only that of offers has forgeries |
| The story `facts` | The same until its new last trial. Only that trial uses the new case for a deposed primary |
| The simulator's disks, links, ledger of events and story `overload` | The same unless a new option is given. No test uses `distant` or `slow-devices` |
| `a_stalled_disk_fails_at_the_bound`, `a_slow_worker_copies_at_its_floor`, the gap after a crash, Hockey's replay, the solid pucks, the heir's pause and the alerts | Stricter. Each keeps its cases and adds one. The disk's test now expects one `Full` before the bound |
| The unit test of the watch for failovers | It follows the new rule. Two tests of the node hold a lost leader apart from one that hands over |
| The lab's trial of a game with contact | Stricter. It starts a view server unasked |
| The tests of origins, of the writer's refusal, of kicks by forward clocks and of slowed time, the vector `offer`, and new fields and signatures | No assertion changed. A new test holds the stored form of the offer |
| The runner's settings, and the scripts' names | No retry or limit changed, and the old filters still match |
| The load generator's report, the scenarios and the plans | Unchanged |

## What was done about it

The author of the last changes wrote this part, and the reader has not seen them.

- **Done as asked:** the check for git's history, the read of the unconfirmed fact, the dashboard's case, seed 70,006,065, the two promises' texts, and every cure under "What may fail by chance" but the repeats of Hockey's replay.
- **Not done:** the case of a player who was saved before the loss, the count of exhausted searches for cheats, the narrower excuse of needless eras, the planted bugs, the lines on chance, and the three adapted scripts.
