# Tests that changed with tombstones in backups, kicks and `only-visit`

| Was | Is | Why it is as strict |
| --- | --- | --- |
| The node's `deletion::an_export_goes_on_past_whole_pages_of_tombstones` | `deletion::an_export_has_every_tombstone`, and a test of the old name in the end-to-end `commands.rs` | The HTTP route now leaves tombstones out, and not the node. The same 600 tombstones and one player are put to each |
| `missed_news::a_flood_of_kicks_bars_the_tokens_from_before_it_and_none_from_after_it` waited 20 ms before it issued the later token | It waits 1,020 ms | The API now answers a kick that much later. The test goes to the node directly. A bar that 3,000 kicks pushed by a millisecond each would still fail it |
| The simulator's backend judged every player of an export | It first drops the tombstones | Exports had none, so it judges what it did |
| `offline::of_those_whom_an_old_store_lacks_only_they_who_had_played_are_told` | `of_those_whom_an_old_store_lacks_only_new_accounts_are_not_told` | The same faults. The player who had played is told as before. The new one is spared only by its token, a fourth whose token predates the loss is not, and the deleted one is now told |
| `known_issues::a_player_whose_only_visit_is_lost_by_the_store_and_every_replica_is_told` | The same in `offline.rs`, and no longer expected to fail | Unchanged |
| `missed_news::a_player_who_was_away_during_a_loss_is_told_once_and_a_new_one_never` | The same, and the new player's token says that its account is new | Without that it cannot be told from a player whose only visit was lost |

Two tests had not been run since the changes that broke them. `packets::tokens` drew dates of issue from all 64 bits, of which the highest now marks a new account: it draws 63 bits and that mark. The sample status in `server/tests/status.rs` lacked two new fields.
