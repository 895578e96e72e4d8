# Tests that zones and the one policy replaced

Two decisions changed what is right: [one zone of three saves nothing](../decisions/quorum.md), and [complaints move no shard](../decisions/stepping-aside.md).

| Test | Change | Reason |
| --- | --- | --- |
| Model: `only_a_follower_may_serve_before_it_is_named` | Became `a_candidate_that_is_not_named_needs_an_old_voter` | A candidate now commits by the old replica set's own quorum. What keeps its entries safe is that an old voter holds them, and the new flaw leaves out just that |
| `a_leader_that_hears_the_coordinator_goes_on_within_its_zone_when_the_others_die` | Runs with two zones | With three, Z1 forbids it. `one_of_three_zones_saves_nothing_by_itself_and_goes_on_when_a_second_returns` has that case |
| `a_leader_that_can_send_but_not_hear_keeps_a_follower_in_another_zone` | Also runs with two zones | The rule that it tested now applies only there |
| `a_lone_player_who_only_complains_moves_its_shard_once_in_ten_seconds_at_most`, `a_lone_player_who_plays_between_complaints_is_believed_at_first_and_then_as_seldom` | Became `a_lone_player_never_moves_its_shard` | The same two cheats, and no move is allowed |
| `servers_that_a_lone_player_has_turned_out_come_back_when_the_last_is_overloaded`, `a_server_that_a_lone_player_has_turned_out_comes_back_as_soon_as_one_other_is_full` | Became `a_server_that_players_have_turned_out_comes_back_when_the_others_are_overloaded` and `players_who_always_ask_to_be_carried_turn_out_one_server_of_three_and_ever_more_seldom` | A lone player turns nobody out. Five can, and never could be overruled by a full worker |
| `players_who_cannot_reach_their_next_leader_either_are_believed_after_ten_seconds` | Deleted | It allowed a pause of 12 s. `players_who_cannot_reach_their_next_leader_either_play_on` has the same faults and allows 2 s |
| `players_who_cannot_reach_their_next_leader_either_play_on` | Five players in place of two, and the first pause is judged too | Two no longer cause the move that it needs |
| `fillers_do_not_silence_a_player_who_cannot_reach_its_leader` | Asserts that the player plays, in place of that the shard has moved | That is what the move was for. It found [a pause of carried players](../decisions/stepping-aside.md#what-the-moves-had-hidden) |
| `of_those_whom_an_old_store_lacks_only_new_accounts_are_not_told` | Its two rounds of clients have different seeds | With one seed, the second round's logins were replays of the first's, byte for byte, which no real client sends. It stopped passing when the moves went; we did not trace how they had let such clients in |
| Simulator: `the_last_fit_server_has_somewhere_to_send_its_players`, and `--uncarried` | Deleted | Its clients could not be carried, and only a move by complaint helped them. `players_of_every_kind_play_on_while_one_server_after_another_is_cut_from_them` has the same faults and seeds |
| Simulator: `a_cheat_may_move_its_shard_as_often_as_the_play_between_its_complaints_allows` | Became `a_cheat_who_complains_moves_no_shard`. The referee no longer excuses a cheat's moves | Stricter |
| Simulator: faults that last for ever | With three zones, none strikes a zone's last server, and `--then-crash` on four servers draws two zones in place of three | The next fault would take a second zone, which is beyond Z1 |
| Simulator: a fifth of the seeds of `within` and `beyond` | Have faults of zones as well, on four to nine servers | So those seeds tell other runs than before |
| Simulator: `a_lossy_zone_of_a_large_cluster_moves_no_shard_back_and_forth` | No longer expected to fail | [Mended](../bugs/lossy-zone-flaps.md). The seeds and limits are the same |
| The six `zone-*` scenarios, and their suite | The shares are doubled and `--sessions` is halved. There are 12 generators in place of 4. A trial fails if nobody is refused | The same players are offered. The lab had demanded that all of them get in, which a trial of a full cluster cannot do. It now demands 80% of `--capacity`. The generators need over five cores |
| Node: the seven tests that call `add_absent_members` | Those members now gossip for half a second before they fall silent | A member that was never up [no longer raises the quorum](../decisions/servers-in-service.md). The quorums, assertions and limits are as before |
| Model: `each_rule_for_retirements_is_needed` | Became `each_rule_for_the_quorum_is_needed`. The leader picks any quorum, and there is a third flaw | Stricter |
| Promises: T3 while a server is cut from all players | The length of the cut is taken off the pause of the eight clients that never ask to be carried. The other 18 are judged as before | B6 and the guide exclude them. `single --world`, seed 28204, failed for two of them: 18 clients that can be carried, on 12 workers, are nowhere the five that make a worker step aside. Starved cores had nothing to do with it |
| Promises: `attrition` | Looks from 9.5 to 9.9 s after each crash, and needs one look in which all servers agree. It looked once, at 10 s | In seed 28301, balance handed shard 26 over at that very moment, and a shard is `moving` meanwhile. The limit is no later, and the crashes are as far apart |
| Node: `a_takeover_needs_more_room_than_its_players_only_if_their_inputs_are_cheap` | Asks the whole limit, and its direct worker carries 1,300, not 2,000 | The function that it called is gone. With [more room for a takeover](../decisions/the-reserve.md#slack-where-inputs-are-cheap), the two reserves meet at about 1,900. A worker on sockets carries 1,300 |
| The suite `zones` | [The links between zones](../decisions/zones-at-peak.md#the-labs-network-shared-its-cores-with-postgresql) have more cores and a bound on TCP's window | The apparatus seemed to make inputs late. The players, faults and limits are the same |
| The simulator's S11 for commands | The backend repeats a refused creation whose next try has lain for 700 ms at a worker that does not lead. A wait at a frozen worker is no longer excused | [Seed 49270234](../decisions/zones-at-peak.md#seed-49270234) counted 4.4 s in which the backend asked nobody. The judge is stricter than before |
