# A twenty-eighth check of the replaced tests

A reader who wrote none of it read each change of a test or a judge from `6870e8e3` to `df5544c3`: those that these pages list, and every line that was taken out of a test.
It also read [the backlog's](backlog.md), `unseen-restore` and C4 of [the promises'](promises.md), and the simulator's `has_old_coordinator`. It ran none of them, and did not judge [its own changes](promises.md#with-the-living-world).

## Laxer

| Change | What it now lets pass | Verdict |
| --- | --- | --- |
| The checker's `WorldUntold`, which is in no list | An honest player's undecided state used to fail a run. In a game with surroundings it does not, if the state counts more updates than it has stamps. The checker then takes that state as it is. The count is the server's own word, and nothing limits how often this happens | **A gap, left open.** Other games are judged as before. The check of the promises replays every step of its living game, whatever the count |
| `the_inputs_of_an_outage_are_spread_…` and its successors in `heirs` | Any number of inputs in one pass of an heir, where 2,000 were the limit. All players had to be served within 8 passes of the takeover, and now within 40 of the crash, of which about 25 go by before it | Accepted, since the rule is gone. But no test of the node now holds T4 for an heir's own players after the takeover. Only trials do |
| The simulator's S11 for commands | It excuses the time beyond 700 ms of *any* failed request but `Busy`. It does not ask whether that worker was frozen | Accepted for the seed. A worker that sat on a command and then failed it would pass |
| `patch-full-1000000` and `patch-full-100000` | A patch that is too slow with one datagram for each input, or on half the workers | Accepted. The old trials could not begin. Their figures must be called bundled |
| `servers_keep_the_facts_while_the_store_is_away_…`, which is in no list | A restarted server had to list the right facts while the store was away. It now has only to say that it has some, since such reads are refused | Accepted. The schedule `world-without-store` requires that players learn the right ones from servers that have only borrowed them |
| The checker's search for a salvaged copy, in a game with surroundings | Any surroundings in an era's first state | Accepted. Nobody has seen what a deposed leader told its copy |

## As strict

| Change | Why |
| --- | --- |
| Lean players follow a script, and steady ones have a meter of their own | A reply must still have every byte of the codes, the digest, the epoch and the fillers, and each step must be within the limits. S7 and S11 are still judged. The test that requires the same report and the same datagrams as from real players is unchanged |
| The search into an era tries 24, 32 and 64 steps | Only a path that gives the very bytes says "continues". The short searches can say nothing else |
| A salvaged copy may mix a cheat's payloads | Each payload must have been sent for its tick. The test has a mix with one that was not |
| `an_heir_that_is_behind_keeps_nobody_waiting_longer`; `forged_packets_…` | The first is stricter. The second still compares what players wait, and both still allow no filler |
| `a_lossy_zone_of_a_large_cluster_…`; the count by version; the tutorial's refusal; `a_recovered_replica_never_sends_…`; the simulator's events after a loss | Stricter. The last had excused the very bug that the check of the promises then found |
| `a_follower_can_take_over_at_any_moment_…` | Stricter: its measure is a leader that made every step, and not another follower. It has 300 slots, where the old test used up to 1,000 |
| The backlog's other tests | Their commit took no other assertion out of a test |
| `unseen-restore` | Stricter. `accept-loss` must always work, and the way out by a new cluster is gone |
| C4 for a refusal of the version | Without a patch, any such refusal still fails the run. It is excused only from a patch's start until 2 s after the cluster has settled |
| `has_old_coordinator` | It holds back only the operator's restore and `accept-store-loss`, and only while no running server is sure of the coordinator. A server that is wrongly sure lets both through, so it hides no fault of vouching |
| The fleet's tests, `new-game.test.js`, and the known issues' new page | No assertion changed |

## Since, up to `ca7f9e90`

| Change | Verdict |
| --- | --- |
| The simulator's S11 excuses only the time until that worker thawed | Stricter. It closes the third row above |
| `no_pass_steps_more_than_the_inputs_of_one_outage_…` | It bounds a pass again, at 6,000 inputs where the old test had 2,000, and the catching up at 8 passes |
| [`new-game` expects one filler](world.md) | As strict. The protocol gives a login that one, and the count must be exact |

## New `unsafe`

| Where | Verdict |
| --- | --- |
| `net/src/sys/keeper.rs`: `fork`, and the child | Sound. The child allocates nothing, takes no lock, cannot panic and ends by `_exit`. It blocks signals only after the fork, so for some microseconds a signal to the group would run the parent's handler there. It keeps a copy of the parent's memory, with any secrets that had been read, for as long as the parent lives |
| `net/src/sys/ring.rs`: `MADV_DONTFORK` | Sound. If it fails, the mapping is dropped |
| `sdk/c/src/boundary/rules.rs`: tables of version 3, and `migrate_fact` | Sound. An older table is copied only to its own end, and zeros are valid for the rest. Both buffers have 104 aligned bytes, and a fact has 64 at most. Offsets and counts are checked against the state |
