# Tests that went with floors, proofs and witnesses

Since [an unsealed disk is never proof](../decisions/one-rule.md), a test that expected a shard to go on unasked after a crash of its leader and a follower is wrong.
Each is replaced by one with the same fault, which expects the stall, gives the word, and finds the same states kept. "Kept" is now checked by replay: each player's checker must reach the new era's first state from the last that it saw.

Names without a place are in `crates/node/tests/behaviour`.

## They expected a shard to go on unasked

| Old | New | Why it is as strict |
| --- | --- | --- |
| `disks::honest_clients_never_contradict_the_latest_disks` | `disks::the_latest_disks_stall_the_shard_too_and_lose_nothing_once_it_is_resumed` | The same 50 timings, two crashes each. No violation, and nobody is told |
| `disks::one_old_disk_that_the_players_contradict_stalls_nothing` | `disks::one_old_disk_among_the_latest_loses_nothing_once_the_shard_is_resumed` | The same three cases |
| `disks::a_shard_that_old_disks_have_stalled_loses_nothing_once_the_latest_are_back` | the same name, with `_and_resumed` | The same disks, in the same order |
| `disks::disks_that_were_not_sealed_are_proof_only_once_the_store_has_answered` | `disks::a_resumed_shard_serves_its_players_once_the_store_has_answered` | The same outage |
| `witnesses::two_cheats_cannot_stall_a_shard_whose_disks_are_the_latest`, the four tests `cheats_who_…`, and the two known issues of `false-witnesses` | `disks::no_word_of_a_cheat_keeps_a_shard_from_being_resumed` | Two cheats send the same false ticks to every server. No server reads a proof or a client's version for this any more, so the cases are one |
| `witnesses::a_witness_who_comes_after_a_takeover_from_the_latest_disks_changes_nothing`, `…whose_link_comes_back_after_a_takeover_from_the_latest_disks…` | `eras::a_client_that_sleeps_through_two_such_eras_is_told_of_no_loss` | A late client loses nothing, and is not told |
| `told_floors::what_they_remember_does_not_stall_the_latest_disks`, `nor_does_it_once_the_loss_has_been_accepted` | `disks::the_latest_disks_stall_the_shard_too_…`, `eras::a_loss_is_still_told_to_a_player_who_returns_after_a_later_era_without_one` | Nothing is remembered that could stall a resumed shard |
| `unrecorded::the_replicas_alone_notice_the_loss_of_a_write_that_was_never_recorded` | Its crash became an orderly stop. The file then went with the recorded writes | |
| The lab's `crashes::killing_every_server_loses_nothing_when_saved_means_disk` | the same name, with `_and_an_operator_resumes` | The same kill. It also asserts that nothing is applied before the word |
| The scenario `fleet-blackout`, the witness's `h-everyone-dies` | The same faults at the same times, each followed by `resume` | The witness's time limits now begin after the last `resume`. Its safety checks span both eras |
| The simulator's story `blackout` | The same, with `resume` after a crash | A stall is still a failure unless the word is needed, and no loss may be accepted |

## They expected a restart of everything to keep its era

| Test | Change | Why it is as strict |
| --- | --- | --- |
| The end-to-end `lifecycle::stopping_and_starting_the_whole_cluster_loses_nothing` | Offline players are expected at the first tick of their era, with no fillers | Every other field must be as before. It also waits for the online player to enter the new era before it asks whether that was told |
| The end-to-end `brittle_game::commands_that_crash_every_parser_at_once_…` | "The era is the same" became "no client was told of a loss" | A client is told if the era is a loss, or goes on from less than it was confirmed |
| Two of the end-to-end `eras::resume` | A shard that `resume` refuses is expected to stay stalled, not to keep its era | The word also vouches for the coordinator, which begins an era that nothing is served in |

## They expected old disks to be noticed, or to go unnoticed

Every such fault now stalls the shard, whoever waits and whatever was recorded.

| Old | New |
| --- | --- |
| The three known issues of `two-old-disks`; `disks::clients_still_contradict_old_disks_after_half_a_minute_without_power`; of `witnesses`: `disks_that_go_back_…_without_two_witnesses`, `a_player_whose_login_the_old_disks_lack_…`, `a_witness_who_reaches_only_the_oldest_disk_…`, `a_proof_outlasts_a_rotation_…`, `two_older_clients_still_stall_old_disks`, both `one_cheat_who_…` | `disks::disks_that_go_back_by_less_than_a_second_stall_the_shard_though_no_client_comes_back`, which needs no client at all |
| Of `witnesses`: the four `old_disks_that_lack_…`, `so_do_those_…`, `commands_are_confirmed_without_both_the_store_and_the_coordinator`. The other six of `told_floors` | `disks::old_disks_that_lack_a_confirmed_request_stall_the_shard_whatever_else_was_away`, which also holds each answer to the shortest of the old time limits |
| `disks::a_client_that_is_too_late_or_alone_to_stall_old_disks_tells_its_player_of_the_loss`; of `witnesses`: `a_witness_who_comes_after_the_takeover_…`, `…ends_the_era_whoever_speaks_first`, the three `a_late_witness_…` | No takeover happens unasked. After `accept-loss` everyone is told (`disks::disks_that_go_back_by_less_than_a_second_roll_nobody_back`). After a false word, the client that knows better is: `eras::a_client_that_had_confirmed_more_than_the_disks_of_a_false_resume_is_told` |

## They tested only deleted code

| Test | Code |
| --- | --- |
| Of `witnesses`: `a_proof_from_another_cluster_…`, `a_proof_of_what_an_operator_has_given_up_…`, `a_cluster_that_saves_to_memory_gives_no_proofs`, `a_client_with_proofs_plays_on_…`; `settings::a_proof_holds_only_for_its_own_shard_and_era`; the vectors `short proof` and `after a probe` | Proofs |
| Of `witnesses`: `views_go_on_without_the_store_while_…`, `only_the_first_change_waits_long_…`, `a_read_that_waits_for_the_floor_…`; `disks::the_latest_disks_are_not_taken_for_old_after_a_long_outage_of_the_store`; the end-to-end `store::a_floor_from_an_outage_of_the_coordinator_…` | Floors, and the wait for them |
| `quorum::the_disks_of_one_side_do_not_vouch_that_the_map_is_the_latest` | `vouches_for_map`. The coordinator is now vouched for as a whole |

## The model check and the planted bugs

| Old | New |
| --- | --- |
| `one_disk_is_not_enough` | `an_unsealed_disk_is_no_proof` |
| `two_old_disks_are_beyond_the_protocol` | `old_disks_on_every_server_are_safe`, and `a_false_word_is_beyond_the_protocol` |
| `a_refilled_disk_must_not_vouch_for_its_predecessor` | The same name. The flaw now shows after `resume`, with the leader away in place of on an old disk |
| The planted `one-disk-is-proof` | `unsealed-disk-is-proof` |

## Changes to the rig of the node's tests

A server that starts is now given the date as it is, and the shard's placement, as a real one is. It used to begin at the date of the first start, and without a map until its first pass.
