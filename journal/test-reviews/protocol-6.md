# Tests that changed with protocol 6

## `older_clients.rs` is deleted

All 20 of its tests played a client that never asks for a carrier. [Protocol 6](../decisions/parts.md) deleted the code that served such clients: `redirected.rs`, `turn_away`, `kept_waiting`, the Reset with the number 0, and a Welcome that names its carrier first.
Those that say something of any client now play the real one, in `cut_paths.rs`, with the same cuts and the same limit of 2 s.

| Was | Is |
| --- | --- |
| `replays_of_a_join_that_does_not_ask_for_it_are_not_carried` | The same, with two players in place of ten |
| `a_cut_in_the_middle_of_its_login_does_not_keep_an_older_client_out`, and `..._while_the_store_fails` | `a_cut_in_the_middle_of_a_login_does_not_keep_its_player_out`, and `..._while_the_store_fails` |
| `an_older_client_leaves_a_carrier_that_it_can_reach_no_longer` | `a_client_leaves_a_carrier_that_it_can_reach_no_longer`. The real client failed it at first: see [the journal's entry](../decisions/parts.md#what-the-older-clients-tests-found) |
| `an_older_client_with_a_round_trip_of_200_ms_is_carried_in_time`, `..._300_ms_...` and `..._400_ms_...`, of which the last was expected to fail | `clients_with_round_trips_of_200_to_400_ms_are_carried_in_time`, which passes for all three |
| `a_crash_while_an_older_client_looks_for_a_carrier_costs_it_one_more_pause_at_most` | `a_crash_while_a_client_looks_for_a_carrier_costs_it_one_more_pause_at_most`. The crash comes 100 to 280 ms after the cut, when the real client is invited. It came at 700 to 880 ms, when the older one was reset |

These have a twin for the real client already:

| Deleted | Its twin |
| --- | --- |
| `a_few_players_who_cannot_be_carried_do_not_wait_for_a_cut_to_end` | `a_player_who_alone_cannot_reach_its_leader_plays_on`. The simulator's `the_last_fit_server_has_somewhere_to_send_its_players` has the handover for players whom nobody carries |
| `one_follower_within_reach_is_enough_for_an_older_client_to_play_on_or_log_in` | `one_follower_within_reach_is_enough_to_log_in_and_play` |
| `an_older_client_that_is_carried_follows_later_routes_and_outlives_any_server` | `a_carried_player_plays_on_whichever_server_dies` |
| `an_older_client_with_a_round_trip_of_300_ms_is_carried_in_time_by_a_later_leader`, expected to fail | `players_who_cannot_reach_their_next_leader_either_play_on`, without the delay. No leader needs to know a client's protocol now |
| `an_older_client_that_can_reach_no_replica_is_carried_in_time`, expected to fail | `a_player_who_can_reach_only_a_server_without_its_shard_plays_on` |

These tested only deleted code:

| Deleted | It tested |
| --- | --- |
| `an_older_client_whose_leader_is_only_slow_to_welcome_it_is_not_carried`, `an_older_client_that_logs_in_while_the_store_fails_is_not_carried` | The Redirect for a Join that was carried unasked |
| `a_client_that_takes_invitations_heeds_no_reset_that_is_meant_for_an_older_one` | The Reset with the number 0 |
| `a_client_that_knows_of_carriers_goes_back_from_one_that_it_has_not_asked_for` | `without_unasked_carrier` |
| `joins_of_an_earlier_login_do_not_keep_an_older_client_from_being_carried`, `a_login_that_tries_each_endpoint_in_turn_is_carried_in_time`, `logins_that_try_endpoints_at_random_are_carried_in_time` | The count of Redirects in `redirected.rs` |

The simulator's `--uncarried` stays. It loses what followers carry, and so tests the handover that complaints cause, which is still there.

## Changed by the limit of 1,200 bytes

| Test | Change |
| --- | --- |
| `replies`, in the wire's `packets.rs` | It held a State to 1,472 bytes. It now holds each packet to 1,200, and joins the Parts before it checks the same contents |
| `steady_play_passes_with_every_input_counted` | It counts a State that travels in Parts once, by its first. The equalities are the same |
| `the_largest_view_fits_a_datagram_and_reads_back` | The limit is 1,200, and the offsets are at both ends of the range |
| The relay's rig, and the browser's test of a packet that is too large for a datagram | Their large packets have 1,200 bytes, not 1,250 and 1,472, which are now dropped |
| The test vectors | `whole state` has one byte that is not zero, since zeros are no longer sent. `first part` and `second part` are new |
