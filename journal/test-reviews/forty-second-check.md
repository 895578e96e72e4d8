# A forty-second check of the replaced tests

A second reader, a model that wrote none of them, read the changes of existing tests, judges, scripts and settings from `3c3eef96` to `d380a26e`, and tried to break that range's mends. It only read: it built nothing and ran nothing, so each fault below is a lead.
It left out the new scripts and their kits, but for that of `paused-server-gives-up-facts`, and the new files `late_copies.rs` and `new_clusters.rs`.

## The mends

It found no crash, and no new way to lose confirmed data. The worst come first.

| Mend | What is left or wrong | Cure |
| --- | --- | --- |
| `ghosts-held-for-good` | **It reopens part of `stall-opens-walls`.** An offer is renewed only in the one step that would outrun it (`serve/input/player.rs:99`). A player who has no body in that step, as in a dodge, and is then solid again, has no fence until the next offer. If the shard's reads are too slow for offers, that lasts for the whole stall. C1 excuses only one who has "only just" become solid | Log a shut fence when a player with no live offer becomes solid while view servers are at work |
| `factless-server-takes-shards` | **A server that has given up the wait counts as one that has the facts** (`worker.rs:263`, `health/fitness.rs:66`). It gives up if the store is lost or torn and no holder answers within 300 ms, once (`facts/src/service.rs:325`). It is then fit and takes shards, also from servers that rightly wait. Those players step without facts that a live peer holds, until a loan succeeds | Keep `lacks_facts` set after giving up, with another flag for the stall |
| `paused-server-gives-up-facts` | The date is confirmed once, before the offer to shard 0 and the write (`facts/src/keeper.rs:315`). A pause between them still gives the facts up after the deadline, unless a merge has moved the store's head by then. The window is short | Confirm the date again after the offer. That narrows it, and the page should name the rest |
| `doubt-frees-factless-steps` | A shard without facts now tells its era (`serve/requests/admin.rs:40`). So `accept-store-loss --yes` can return while nobody plays, although the API says "It returns once the shards are served again" | Change that sentence |
| `reader-lacks-shard-zero` and `joiners-doubt-facts` | No fault found. **But neither has a test** | A read through a server that is cut from shard 0, in the story `facts`. A joiner in `tally/upgrades.rs`, which builds `5205a21d` already |
| The wait before a link is blamed | It applies whenever any other server is not calm, even if that is only busy (`health/on_time_limit.rs:146`). In a large fleet that is the usual case, so a bad link's players wait up to 3 s more. No test bounds that | Add a case with one busy peer and a bad link |
| `torn-facts-stop-world` | No fault found. Its test calls the service, and not the command that got the 503 | Run `accept-store-loss --facts --yes` on a torn store |
| `noted-server-serves-nobody` | No fault found | |
| `second-backup-loses-events` | No fault found beyond its page's four cases. The reader followed backups in both orders, partly read ones, full queues, snapshots and a closed world | |

## Laxer

| Change | Now | To make it strict |
| --- | --- | --- |
| The story `facts` draws its last trial from 10, and not 7 | **Each old trial runs in about 100 of the 1,000 seeds, where it had 143.** Eight planted bugs name seeds of that story, whose timing has changed too. Their lines still match | Sweep 1,430 seeds, and run `cargo xtask planted-bugs` on the eight |
| Seed 70,006,065 is back | It need not pass: only a verdict with "kept out" fails it (`seeds.rs:171`). Another breach that comes first hides that one | Demand no breach |
| `half-known-tile-offered` | It has the line on chance, so no outcome fails it | The last reader asked for it |
| `survival-claimed-after-crash` and `retries-exhaust-data-plane` | Each has a new way to be undecided, which passes | The same |
| `servers_that_are_told_to_stop_as_they_switch_still_seal_their_disks` | It accepts an end by SIGTERM. Exit 1 still fails, and so does a restart without seals | The same |
| That test, and `goes_back_from_servers_that_never_start` | `--wait-s` is 30, and was 10. Neither judges that time | The same |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| The two tests of `in_order`, moved to `event_queue.rs` | Their cases are kept. They no longer expect that a shard takes nothing once any event has left, which was the bug. They now demand that a shard without a whole history counts all as dropped |
| Two tests of fences make their player solid | The same. Only solid players were promised a fence, and a new test has the other case |
| `a_restore_revives_no_event_that_an_adoption_has_dropped`, the read of an unconfirmed fact, and the dashboard's late server | Stricter |
| `heir-regains-slowed-time` | Its verdict is the same. It now has the kit that it needs, which the repository lacked |
| `newcomer-reports-stall`, and the test of clocks that are set back | The same. They wait for their starting condition |
| The planted bug `facts-old-store-believed` | It plants the same fault |
| `.ci/run` | Stricter. It fails in any checkout that lacks the two releases' commits |
| The runner's settings | Only order and cores changed, and no retry or limit |
| `LIST.md` | It now has the words of C1 |
| The lab's look for contact | It gives the same answer |

## Changed since

No second reader has seen this. `player_whose_replay_crashes` now takes another player if a follower's replay crashed while the owner was still alive. The owner then keeps the state, so the release needs no replay and rightly succeeds. That failed `a_release_whose_replay_crashes_ends_one_server_and_with_a_loss_accepted_none` once. Its assertions are the same.
