# A thirty-third check of the replaced tests

A reader, a model that wrote none of it, read each change of an existing test, a judge or a promise from `ca90dad1` to `9d462279`. It built and ran nothing, and read only some of the new tests.

## Tests and judges

| Change | Verdict |
| --- | --- |
| With `LOAD`, the check of promises counts the whole run's events as unread | **Laxer.** A judged player's event may never come, if the gaps of the unjudged players make up the count |
| That check judges suspects, early tokens, exits, views in faults and, with `--strict`, the tight limits | Stricter |
| The schedules of `mixes.py` stop no server that is under a second old | **Laxer** than when they were written. See O9a below |
| `a_snapshot_of_two_hundred_large_players…` must now pass | **Laxer in one way:** its passes are a quarter as long, with the same 20 ms. The least of three runs, without the disk's thread, is fair |
| The node's toy game is opaque whenever it announces its events | **Laxer.** `respawns.rs` no longer covers the way of rules in C that announce theirs |
| With `--tight-links`, protection is not due until 5 s after the deep shortage | Laxer for that new option alone, and accepted, since T6 sets that limit |
| The checker searches more mixes of a cheat's payloads | As strict. It still takes only states that the inputs which were sent can reach |
| Nine expected failures must now pass | Stricter |
| Two expected failures search 60 and 3,000 seeds, and not 6 and 400 | As strict. Any failing seed satisfies them, so nothing guards the seeds that now pass |
| A full disk waits, and fails as it closes | As strict, for the new behaviour. It still syncs nothing more, and keeps what it had |
| The flood at a relay runs with room and without, and a player is told of a view server without a new ticket | Stricter |
| The wildcard socket's test chooses the source itself, and a patch's test waits until its leaver is offline | As strict |
| Rigs, mocks and `nextest.toml` follow the code | As strict |
| Four planted bugs are rewritten | They plant the same bugs, and all patches apply. That their seeds still catch them was not checked |

## Deleted scripts

Of the 25, these left a gap. The others have a test of the same bug.

| Script | Verdict |
| --- | --- |
| `waiting-reads-bar-others` | **Laxer.** Its test allows 6 s for 4, has 8 readers for 16, and lacks the case of a large player |
| `later-copy-makes-half-a-change` | **Laxer.** Its tests mark the gap as void themselves, so they pass if no server ever does |
| `full-relay-says-nothing` | **Laxer.** No test has a real relay refuse a real client, and none was seen to fail without the fix |
| `upgrade-undoes-drain` | **Laxer.** Its test asserted another bug, `patch-drains-restarted`, and was rightly turned round. No test is left |
| `backup-forgets-old-kick` | Its test imitates `9f52cbd2`, whose programs the script needed. By its page, the script passed |

## Promises

| Change | Verdict |
| --- | --- |
| `SECURITY.md` exempts a kill for lack of memory | **Weaker than S12.** It is an old hole, with no fix and no test |
| SIGTERM may end a server that is starting, with no exit code | **Weaker than O9a** |
| A deletion, `drop_commands` or `migrate_command` can lose a confirmed command | **Weaker than A9.** Other pages said so before. A deleted player's pending commands still count as applied |
| Only a stranger "at another address" cannot evict a relay's player | **Weaker than R3.** The earlier exception was only for the rate limit |
| Admission keeps no room for a further crash for 15 minutes, nor for a zone until most servers have one | **Weaker than O23a and Z9.** Each is the recorded cost of a fix |
| The guides' other contradictions are settled: A3, C5b, O3, O12, O27, and the five minutes of a loss | Weaker in their words, by exceptions that another page already had |
| `LIST.md` follows the guides in S9, P1 and X3 | It was out of date. The promises are unchanged |
| A forged packet no longer moves a wildcard socket's replies, and a change of facts that got 503 cannot land after a later one | Stronger |

## Afterwards

The reader read these answers to its verdicts too.

- **Strict again:** `LOAD` excuses no event. Four passes of the large snapshot in a row share the 20 ms. `respawns.rs` also runs as rules in C. The scripts of `waiting-reads-bar-others` and `later-copy-makes-half-a-change` are back, unchanged.
- **Promised again:** S12, O9a, R3, and A9 for a deletion. The lack of memory, the early SIGTERM and the deletion's commands are known issues, with no test.
- **Still laxer:** `full-relay-says-nothing`, `upgrade-undoes-drain`, the stops of `mixes.py`, and admission's reserve.

After this reading, `a_login_at_a_full_relay_is_refused` was added, which has a real relay refuse a real client.
[The log's priority](../decisions/log-priority.md) was then taken back, and with it the deadline of `--tight-links` and the wider searches of two expected failures. The expected failure of `slow-lossy-leader-stays` then needed heavier losses to show, and one of `all-links-cut` now passes. No second reader has seen those two.

`upgrade-undoes-drain` has since got a test, `a_patch_drains_a_server_of_the_previous_release_again`.

`no_pass_steps_more_than_the_inputs_of_one_outage_…` is brittle, and is unchanged. Its outage lasts for 37 ticks, but it allows a pass only 30 ticks of inputs, and nothing in the node bounds that.
It passes because 81 of its 200 clients happen to reach the heir a pass before the rest, so that the passes step 2,916 and 4,484. Any change of the clients' probes can put them all into one.
