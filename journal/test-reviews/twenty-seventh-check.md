# A twenty-seventh check of the replaced tests

A reader who wrote none of it read each change of a test or a judge from `0b8e96f7` to `9055b460` that these pages list: [the sweep](sweep.md), [packets](packets.md), [patches](patches.md),
[scale](scale.md), [zones](zones.md), and the ends of [the API's](api.md) and [vouching's](vouching.md). Also three that [the last check](twenty-sixth-check.md) made itself.
It compared the names of all tests too. What is not named under "Laxer" is as strict as it was.

## Laxer

| Change | What it now lets pass | Verdict |
| --- | --- | --- |
| The witness's C1 takes a receipt at an era's first tick if the command has any earlier mark | That mark may lie in the part that a loss undid. A server that called such a command salvaged, and never applied it again, would pass. Nor need the run have a salvage | **A gap, left open.** The old rule refused true receipts too. The lab's checker rebuilds the copy, and the promises' check reads commands from the state (A9), so both would catch it |
| The lab's T5 does not count a refusal in the read-back | A worker with room that refused returning players only then | Accepted. The promise now ends with the reserve, and the scenario's own logins still count |
| `rover::a_server_with_another_layout_…` takes `carried` and `earlier` from the answer | Anything in those two lists | Accepted. Its subject is the refusal, and the state and the commands themselves are compared |
| `a_server_that_players_have_turned_out_comes_back_…` overloads every other server | A server that stays aside while one other is full | Accepted. [The guide](../../docs/internals/overload.md#a-worker-that-fails-alone) now promises no more |
| `--uncarried` and its test are gone | Any pause of a client that cannot be carried | Accepted. That promise was withdrawn, with a step in the changelog |
| The simulator watches short headers' nonces for each worker | Two workers that share a key, an epoch and a tick | Accepted. Each must first send a long header, and those would collide |
| No lasting fault strikes a zone's last server | Nothing that is promised | Accepted |

## As strict

| Change | Why |
| --- | --- |
| `loss_to_tell` | It excuses only a client at tick 0, and only once another client of that player has told of that very loss. The flag ends with the first confirmation, as the protocol says |
| `h-everyone-dies` | The faults and their spacing within each disaster are the same, and 3 s between them are judged, as at `f130a716`. Each excused span ends 4 s after its `resume` |
| The lab's meter | The last datagram of a train still counts for every pending input. The earlier ones no longer claim inputs that they lack |
| The simulator's operator spares an old coordinator | It did what no real command can. The faults come again once the coordinator is vouched for. That a server in doubt drops proposals is now assumed there, and not tested |
| The search into a new era | Only a path that gives the very bytes says "continues". The short search can say nothing else |
| `places_in_copy`, `was_salvaged` | The first gives up a wrong guess. The second still needs a replay that reaches a state which was seen |
| "Needless era" | It excuses one more case, which needs an operator's word and a leader that started after it. A story within one fault still allows none |
| `Unlisted` for `Ready`; a new era after `resume`; a stall for a refusal to start | Each asserts what the guides now say, as exactly. The second also asserts that no loss is told |
| The rig's wait for a stopped member; `packets::tokens`; the sample status | No assertion changed. The tokens still cover all 64 bits |
| `one_lucky_probe_is_not_the_result`; the two of AF_XDP | Stricter, or replaced by a test that the refused case works |
| The model's flaw, the lone cheat's tests, the referee, the deaf leader, `…play_on`, `fillers_do_not_silence_…` | Stricter |
| `returning_players_use_the_reserve_and_no_more` | The band is as wide, and moved with the bound that it tests |
| `new-game.test.js` | The old change of rules is still made, and must now keep the player. A refusal and `--fresh` are still tested |
| The seeds of `of_those_whom_an_old_store_lacks_…` | A Join that repeats an earlier one byte for byte is a replay, which must gain nothing. The faults and the assertions are the same. Why it passed before is still untraced |

## Gone, and in no list

| Test | Now |
| --- | --- |
| `the_trouble_is_the_players_only_if_many_complain_of_most_other_servers`, `a_cut_soon_after_another_server_stepped_aside_is_not_blamed_on_the_players` | Went with the rule that they tested, in `d2733846` |
| `gathering_leaves_a_large_shard_as_applying_each_entry_would` | Went with gathering, in `7831d833` |
| `waiting_clients_stall_the_shards_whose_disks_have_gone_back` | Renamed `shards_whose_disks_have_gone_back_stall` |
