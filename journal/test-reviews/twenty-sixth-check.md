# A twenty-sixth check of the replaced tests

Readers who wrote none of it compared `d9f859dc` with `f130a716`: the tests that changed with [the one rule](eras.md), [vouching](vouching.md), [the store's runs](store.md), [the API](api.md) and [protocol 6](protocol-6.md), and [the check of the promises](promises.md).

Of 1,215 names of tests in Rust, 113 are gone. We looked for each in those lists, and read the change to every test, scenario and judge that is still there.
A test that expected a shard to resume unasked had to have the same fault, expect the stall, give the word, and find the same states. What is not named below is as strict as it was.

**Fourteen things had become laxer, and are restored. None of them hid a bug.**

## Judges

| What had become laxer | Now |
| --- | --- |
| The checker let a client cross an accepted loss untold, if its own state happened to go on | The simulator gives it the era of each shard's last loss, and a client that has played must be told. The lab does not know those eras, so a scenario with both a restart and an accepted loss keeps the gap |
| The lab and the witness allowed an era without a loss after any fault beyond a single crash. So a shard that went on unasked from unsealed disks passed | Only in a run with an orderly stop, a crash of the game, or `resume` |
| The lab let an offline player be at the first tick of a new era in any run, even one without a fault | Only in such a run, or after `accept-loss` |
| The simulator had refused every era that a server proposed. It came to take any write that kept the replica set for an operator's, so a server could have given itself the word | `judge_proposal` refuses that |
| The witness's `h-everyone-dies` had held the 3 s between its two disasters to the limits on time, and came to excuse them | The second comes 3 s later, to make room for `resume`, and 3 s between them are judged again |

## Tests

| What had become laxer | Now |
| --- | --- |
| With `--saved disk`, the trials `kill-all` and `two-at-once` used to play on, so their states were checked. They came to end stalled, which checks nothing of the disks | `resume-all` and `resume-two` have the same faults, and the word |
| `an_orderly_stop_needs_no_room_for_its_last_checkpoints` was unchanged, but any new era satisfies its "100 ticks later" | It replays the way into the new era |
| Three tests that expected the latest disks to go on had no successor with their faults: a command without store or coordinator, an outage of the store for 20 minutes, and a crash after an accepted loss | Each is in `disks`, with the stall and the word |
| A restart that changes `saved` from disk to memory went with the proofs | It is in `eras` |
| The tests of late witnesses had a client that was away during the takeover. Their successors had it present, or had no crash | `a_client_that_comes_back_after_a_resume_is_told_only_if_the_disks_were_old` |
| `a_write_that_nobody_remembers_…` also asserted that the command is called `lost`, and its player told | `a_command_that_is_lost_with_every_replica_is_called_lost_and_its_player_is_told` |
| `the_store_shows_a_coordinator_to_be_old_though_no_player_was_ever_written` was deleted, but [the store is asked again](../bugs/store-late.md) | It is back, and expects a stall |
| So was `an_objection_that_rests_on_the_store_is_not_taken_back_while_the_store_is_away` | `a_doubt_that_rests_on_the_store_outlasts_the_store_and_a_restart` |
| Five faults of `older_clients.rs` apply to any client: a long path after a handover, a crash up to 880 ms after a cut, Joins of an earlier login, a few players cut off among many, and a login that waits for the store | All are in `cut_paths` |

## Changes that no list had

| Change | Verdict |
| --- | --- |
| `old_disks_with_a_store_of_the_same_age_…`, `the_coordinators_record_does_not_stall_the_latest_disks` and `the_writes_of_a_rival_…` are deleted | They tested floors. Their faults are in `old_disks_that_lack_a_confirmed_request_…`, `the_latest_disks_stall_the_shard_too_…` and `a_resumed_shard_serves_…` |
| The quorum's unit test no longer takes unsealed disks for proof | Stricter |
| The guides' limit of 2,000 words is gone | It guarded no behaviour, and had made pages cryptic. The README's limit stays |
| `fleet-blackout` allows the stall, and does not demand it | It demands that all play again after the word. The lab's test in `crashes` demands the stall |
| The simulator's `old-disks` saves to disk in 70% of its runs, not all | Every run of `beyond` may now draw it |

## Three false alarms

Running all this showed two judges to demand more than the documents promise. The reader changed them, so these two changes still need somebody else's check.

| Run | What happened | The judge now |
| --- | --- | --- |
| Seed 183 of the new fault `deposed-survivor` broke S1 | A player's first client had seen only its spawn. A second was told of the loss, and confirmed the new era. The first then came back, and was not told. [The protocol](../../docs/protocol/protocol.md) ends the flag at that confirmation | It excuses a client that has adopted only tick 0, if another client of that player has been told. The seed stays in the test |
| The witness's `i-stop-all-one-liar`, seed 1799419684, broke C1 | A command was applied once, and asked for again after `accept-loss`. The second receipt had the new era's first tick, [as documented](../../docs/reference/api.md), where no command is ever marked | Such a receipt needs a mark in an earlier era, and none since |

The third is not mended. At `535b343a`, 1,500 fresh seeds passed, but 1 of 1,000 with `--faults deposed-survivor` broke S10: seed 8200347.
A second loss ended the salvaged era before anybody saw a state of it, so `was_salvaged` had no state to reach. The servers had rightly given the commands that era's first tick.
The seed passes if the search may end at the first state of the next era that was seen.

## What stays weaker

- Servers forget that the store contradicted them once it goes away. They still stall, but then take `resume`. In two runs with real processes, all 20 players had their later rows once the store was back. Whatever the store lacked would be lost by that false word.
- Five tests in `seeds.rs` pin seeds that once met a bug. Seeds move with the engine, and nothing shows that these still meet it. A sixth, 739942, is now a test of the node, and `farewell-outlives-a-login` shows that it bites.

## A second word after `accept-loss`

Every server and the store crash, with `saved = "disk"`, and the operator accepts the loss while the store is away. At `f130a716` the store was then believed. Now it is `behind`.

That is the rule, and no fault. No process of the store ran through, and it has no seal. A salvaged log may be an old one, so it cannot say which write was the last. And `accept-loss` speaks of the replicas: here it was given before anybody could see which store would come back.

| Four servers and 100 players, three runs each | Have their last state | Commands `applied` | Told of a loss |
| --- | --- | --- | --- |
| `resume` | 100 | 100 | 0 |
| `accept-loss`, then `accept-store-loss` | 100 | 100 | 100 |

Between the two words, `status` exits with 5 and names the second.

## The planted bugs

At `535b343a`, `cargo xtask planted-bugs` caught all 54: 34 by a seed, and 20 by a test of the node. It ran in eight clones, each with six or seven patches in a row, so its way of undoing a patch works.

- `fencing-only-one-member` breaks S1 in seed 2.
- `salvaged-command-keeps-its-tick` had escaped 1,500 seeds. The new fault `deposed-survivor` meets it in seed 138.
- `store-08-lifted-in-memory` and `store-09-reads-outlive-an-era` were out of date. The tool now says so if a patch's test does not compile.
- `unsaved-filler` took the longest hunt, from seed 182 to 1324.

Seeds move, so we also ran the node's tests against seven of the rarest.

| Bug | Tests that failed | Its patch names |
| --- | --- | --- |
| `store-08-lifted-in-memory`, `store-03-no-row-version`, `salvaged-command-keeps-its-tick`, `store-02-no-fence` | 18, 13, 4 and 3 | One of them |
| `ack-before-the-sync` | 1, which itself draws its faults | A seed |
| `hover-by-slow-logins`, `new-followers-ignored` | None | A seed |
