# Checks that changed with dormant shards and the bound on returning players

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| The simulator's "needless era", `judge_change_of_era` | A server may begin an era only if a member of the old replica set has restarted | Or if an operator's word waits, and the new leader's process started after that word | `era_to_begin` requires that: such a process cannot tell that the word's era is unused. New timing made seed 66 of `an_island_stops_whatever_else_strikes_while_it_lasts` reach it. The word came at 2.9 s, the candidate restarted at 5.8 s, and the old replicas were running beyond a cut. The test and its seeds are unchanged |
| `returning_players_use_the_reserve_and_no_more` | Admitted sessions take 100 to 140% of the worker's time | 80 to 120% | The bound itself [was lowered](../decisions/storms.md#returning-players), from all of a worker's time to 85% |
| The lab's "refused within a minute of playing" (T5) | Counted the logins of the read-back too | Counts only those of the scenario | The read-back logs in everybody who has ever played, as fast as it can: 18,000 on a cluster that had carried 2,100. A worker now refuses what it cannot carry. Those logins are repeated, and a session that is never read back still fails the run |
