# Tests that changed with the store's runs

| Was | Is | Why it is as strict |
| --- | --- | --- |
| The node's `known_issues::a_lost_write_is_noticed_though_neither_a_replica_nor_the_coordinator_remembers_it` and `a_player_who_goes_on_from_an_unnoticed_old_copy_loses_nothing_when_the_latest_is_put_back`, both expected to fail | `store_runs::an_old_copy_is_refused_though_no_replica_survives_and_the_latest_loses_nothing` | The same fault. It asserts that a read and a command are refused, and that both commands are there after the merge and the word |
| `unrecorded::the_coordinator_knows_of_a_write_before_its_player_is_called_offline`, `other_servers_remember_a_write_that_was_made_while_the_coordinator_was_away`, `they_do_so_too_if_the_coordinator_seems_to_be_up_but_takes_no_record`, `a_server_that_missed_the_news_of_a_write_is_told_again` | The same test, with the coordinator up and away | Each expected `behind` because somebody remembered the write. Now it is `behind` though every server is lost. The remembering is deleted |
| `unrecorded::the_coordinator_knows_of_a_newcomers_row_before_its_first_state` | `store_runs::an_old_copy_is_refused_though_a_newcomers_row_is_all_that_it_lacks` | The same fault and verdict |
| `unrecorded::a_slow_coordinator_keeps_no_newcomer_waiting_for_two_seconds` | `store_runs::no_login_waits_for_a_coordinator_that_takes_no_write` | 0.2 s in place of 2 s, with a coordinator that never answers |
| `unrecorded::the_replicas_alone_notice_the_loss_of_a_write_that_was_never_recorded` | `store::a_store_that_has_lost_a_write_is_not_used_until_an_operator_accepts_that`, unchanged | No write is recorded now, so every test of an old copy with a log tests this |
| `offline::a_write_that_nobody_remembers_leaves_no_trace_but_its_loss_is_told` | Deleted | It asserted the open bug: that the old copy is served |
| `store::a_lost_write_is_noticed_though_every_replica_is_lost_too`, and the test of `only-visit` | The same names | The copy is put back in a new run, as a real one is. No server is handed the recorded writes |
| `stopping::a_replica_that_hears_no_leader_counts_everybody_while_the_store_is_away_or_lacks_a_write` told the worker of a later write | The same name | The store now has every row under an earlier serial than the replica's last write |
| `known_issues::no_crashes_touch_a_player_who_has_left_while_the_store_is_away`, expected to fail | `offline::a_player_who_has_left_while_the_store_is_away_is_told_if_every_replica_is_lost` | It is a limit. The test asserts that the visit is lost, and that the player is told |
| The end-to-end `store::an_old_copy_is_refused_though_every_server_has_lost_its_disk` | The same name, in `store_runs` | After the merge it gives `accept-store-loss`, and finds the same two commands |
| `store::a_write_in_an_outage_of_the_coordinator_is_remembered_though_every_server_has_crashed` | `store_runs::an_old_copy_is_refused_though_the_write_that_it_lacks_was_made_without_the_coordinator` | No disk is left, where one was |
| `store::the_writes_of_an_orderly_stop_are_recorded_in_the_coordinator` | `store_runs::an_old_copy_is_refused_that_lacks_only_the_writes_of_an_orderly_stop` | It asserts what the record was for |
| `store::a_merge_takes_nothing_from_a_clone_unasked` | The same name | The clone writes under its own mark, as a real one must. The merge now fails, where it only left the shard out |
| `known_issues::a_shard_that_is_behind_takes_no_copy_from_a_clone`, expected to fail | `store::a_shard_that_is_behind_takes_no_copy_from_a_clone_and_nor_is_the_clones_store_used` | The same, and then puts the clone's store in place |
| `store::a_merge_names_the_later_rows_that_a_new_era_left_out_and_overwrites_none_unasked`, and the store's `operator::the_players_whom_a_merge_would_take_back_are_found` | `store::an_accepted_loss_is_final_and_a_merge_says_that_it_passes_one_on` | They tested `--give-up-later-rows` and its comparison, which are deleted: no era begins on an unnoticed copy |
| Three tests of `store` expected `status` to exit with 0 while the store was away or behind | The same names | They expect 5, and the same words |
| The coordinator's `growth::records_that_are_waited_for_do_not_fill_etcd` and `the_records_of_older_builds_still_count`, and `heard::no_flipped_bit_changes_a_serial` | Deleted | Those records and that file are gone. `store_runs` counts one write for each run |
| The store's `embedded::what_is_overheard_shows_nothing_and_cannot_be_replayed` expected 16 bytes in answer to a replay | The same name | TLS answers a hello with more. It still asserts that the replay changes nothing. `embedded::tls` tests forged keys |
| `embedded::rubbish_and_silence_cost_only_their_own_connections` | The same name | Its rubbish begins as TLS does |
| The node's `store::nobody_is_saved_just_because_the_server_that_found_the_store_behind_has_fallen_silent` saved online players every 60 s, since a successor wrote them all at once | The same name, with 1 s | A successor now waits for each player's turn. With 1 s it again wants to write at once, and still must not |
| `store::large_players_are_written_and_exported_a_page_at_a_time_and_none_is_skipped` asserted that a page is not full without its first row | The same name, without its last row | That is the contract, and the same for rows of one size. A small online player's turn now falls in that page |
