# Tests that changed after the sweep and the second attack

| Test or judge | Change | Why |
| --- | --- | --- |
| The lab's meter | A datagram that another follows at the same moment counts only for the inputs that it reaches | [Trains](../bugs/large-inputs-on-poor-links.md) |
| The simulator's `Restore`, and its acceptance of a store's loss | Not made while the coordinator is an old copy of which no server is sure | [Seed 3050768](../decisions/sweep-after-the-rule.md) |
| The checker's search into a new era | Larger budgets, and short paths first | Six seeds of that sweep |
| The checker's `places_in_copy` | A receipt of an earlier salvage is no place | Seed 3021453 |
| The checker's `was_salvaged` | If nobody saw the salvaged era, it looks at the next that was seen | `--faults deposed-survivor`, seed 8200347 |
| `the_store_keeps_an_operator_from_resuming_on_an_old_coordinator_and_its_rows_are_kept` | Before the word, it waits for the store to be `unlisted`, not `ready` | A store that restarts under a doubted coordinator is `unlisted`. The test passed only if it looked before the workers had noticed |
| `a_restart_of_all_etcd_while_a_member_is_missing_stops_no_play_and_waits_for_a_word` | After `resume`, every shard is in a new era and no loss is told. It expected the old eras | [That was a bug](../bugs/spared-shard.md) |
| The simulator's watch on short headers' nonces | Kept for each worker | Seed 4903006: epochs 2 and 32,774,406 end in the same two bits. Each leader's first reply has a long header, which is still watched across workers |

## After the second sweep

| Test | Change | Why |
| --- | --- | --- |
| The simulator's S11 for commands | A wait at a frozen worker, beyond 700 ms, is no refusal | [Seed 9017179](../decisions/sweep-after-the-rule.md#the-second-sweep) |
| The checker's replay of a salvaged copy | Tries mixes of the payloads that a cheat sent. Its test has two such cases more, and one mix that must still fail | Seed 8002400 |
| The checker's search into an era | Tries paths of 24, 32 and 64 steps apart | Seed 6050729 |
