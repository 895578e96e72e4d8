# Tests that changed with vouching

[Vouching](../decisions/vouching.md) makes servers stall where they used to end, and wait for a word where they used to go on. All but the last four rows are in `testing/end-to-end/server/going_back.rs`.

| Old | New | Why it is as strict |
| --- | --- | --- |
| `an_old_coordinator_is_refused_by_all_and_its_latest_data_loses_nothing` | The same name | The same faults and refusals. The server that could not tell now stalls, with the objection as its reason, in place of ending. Two servers had crashed, so the latest data needs `resume`. Every command is kept, and no shard has a loss |
| `a_server_that_could_not_tell_ends_once_another_can_and_a_new_cluster_has_every_player`, `a_server_that_cannot_reach_the_store_ends_once_one_that_can_is_back_with_its_disk` | `no_word_overrides_an_objection_and_a_new_cluster_has_every_player` | That server now serves nothing even before the objection, and both words are refused after it. In both old tests it lacked the store |
| `a_server_that_started_without_the_store_ends_once_that_shows_the_coordinator_to_be_old` | `the_store_keeps_an_operator_from_resuming_on_an_old_coordinator_and_its_rows_are_kept` | It stalls without needing the store. `resume` is refused on the store's word, and after `accept-loss` every command is there |
| `an_objection_that_rests_on_the_store_is_not_taken_back_while_the_store_is_away` | None | `compare_with_store` is gone, so no objection rests on the store |
| `the_store_shows_a_coordinator_to_be_old_though_no_player_was_ever_written` | None | It tested the successor's empty write as a guard for the map. The refusal on the store's word is still in the first test |
| `servers_that_run_while_the_coordinator_is_restored_play_on_and_let_no_other_start` | `…_let_no_other_use_it` | The other server starts, but names all three objections, and `accept-loss` is refused |
| `a_disk_from_a_clone_that_ran_further_ends_every_server_and_loses_nothing` | `…_costs_only_its_own_server` | The same refusal and the same commands, and no other server ends. The original is now stopped in good order, since a crash would need a word |
| `a_restored_coordinator_shows_no_old_state_…`, three tests | The same names | The read is now always tried for its full time, and the stall's reason is asserted. The one with a sole follower was expected to fail, and passes. In the first, the two servers that go on need `resume` |
| `after_an_orderly_stop_every_shard_resumes_without_one_server` | `…_once_an_operator_vouches` | The same fault. It expects the stall, gives the word, and finds the same commands |
| `stored_data::…_of_9de5545_open`, two tests | The same names | They give `resume` at the first start. Every other assertion is the same, and those of `f130a716` still need nobody |
| `growth::the_history_in_etcd_stays_small_however_much_is_written`, `compaction::each_change_counts_once_and_a_refusal_is_tried_again`, `records::an_etcd_that_keeps_its_history_is_sent_no_more_by_a_larger_cluster` | None | The servers' compaction of etcd is gone, with the records that needed it |
| The simulator's `judge_eras` | The same | It also allows an era that a shard was granted before a restore of the coordinator |
| The simulator's check that no shard believes an old store | The same | It forgets the writes of a history whose servers and map have all been destroyed. That loss is accepted and told |

When [the store's word joined the roll call](../bugs/store-late.md), one step of `an_old_coordinator_is_refused_by_all_and_its_latest_data_loses_nothing` changed.
The server that only the store contradicts used to refuse to start. It must now stall every shard, serve none, and give the store's write as its reason.

`a_member_that_came_up_empty_is_not_believed_for_a_barrier` failed once at a load average of 108: its new client had joined the real etcd, whose members the test had just sent SIGSTOP.
The likely cause is that a signal stops a process only when one of its threads next runs. The rig now waits until the member has stopped. The test is unchanged.
