# A thirty-fifth check of the replaced tests

A reader, a model that wrote none of it, read each change of an existing test, a judge or a promise from `f9632a29` to `68b98546`. It built and ran nothing, and read only some of the new tests. It did not read the changes of `protocol.md` or `openapi.json`.

## Laxer

| Change | What can now pass | The smallest change that makes it strict |
| --- | --- | --- |
| A9 takes either answer for a deleted player's unseen command, if no later life is seen in that era | `lost` for a command that was applied, even if no deletion came after it | Allow `lost` only if a deletion ended after the command was sent |
| The model of commands takes the receipt with the highest tick as the latest | A false answer to a backend that keeps the receipt which it was given last | Keep the last one given, except for erased commands |
| That model allows `unknown` once `erased` has overflowed | `unknown` for any command, also a later one. The tests that allow no `unknown` are unchanged | Excuse only commands from before the deletion that overflowed |
| That model's restarts leave an era whole | A false answer after a restart by `9f52cbd2` with no loss. One unit test still has such restarts | Draw the old way for some seeds |
| The test of enough witnesses has moved to `quorum.rs` | A change of facts that is confirmed while over half of the servers are down. `two_servers_of_four_confirm_no_change` has half of them up | Test that condition again, with three up of eight |
| After a 503, rewinds may stay at that view server for 30 s | A client that takes half a minute to turn. The next batch had to succeed | Keep the case of two live servers, and allow 1 s |
| `void-gap-drops-confirmed.py` is deleted | That bug, by another cause. The test that its page names passed while it was open. The code that caused it is gone | Bring the script back |
| The tests of void gaps are deleted with that code | Half of a refused change, from a later copy or a merge | None is small. `later-copy-makes-half-a-change` is open again, and has its script |

Two tests are new since `f9632a29`, and were loosened in `5cd4ccb9`.

| Test | What can now pass | The smallest change that makes it strict |
| --- | --- | --- |
| `a_short_queue_does_not_multiply…` | Twice the bytes behind 60 ms, and not 1.5 times behind 240 ms. It was not seen to fail in this form | See it fail without the fix, and set the bound by that |
| `a_client_that_was_slowed_lately…` | A client that repeats large inputs again after about 1.5 s. The guide says 2 s | Wait 900 ms, and not 500 |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| A9 demands `lost` for a command that waited at a deletion, if the next life is seen | Stricter. No forgery tries this branch |
| The model deletes players with commands pending, and asks as the API does | Stricter. But its check never reads its own `erased`, so an erased command may be sent again and applied. One test with real servers covers that |
| Three expected failures search 60, 3,000 and 200 seeds, and not 6, 400 and 40 | As strict. Any failing seed satisfies them, so nothing guards the seeds that now pass |
| `all-links-cut` and `lossy-and-short` must now pass, with 16 and 6 seeds | Stricter. These, two of the wider searches and new tests are all that `b6ae984f` changed in the tests. The simulator's deadlines are unchanged |
| `longer-path-drops-inputs` must now pass, with seven lags | Stricter |
| `wiped-world-adopted` must now pass, and its player joins later | Stricter. The two worlds had the same stamps before, which no fix could tell apart |
| `unknown-after-a-loss` is split | Stricter. Restarts must pass, and losses are still expected to fail |
| W1 judges values while no server has the facts. T3 excuses only a cut of the player's leader. `lingering` no longer takes all servers for leaders | Stricter |
| `mixes.py` stops a server as soon as it has a second thread | Stricter |
| A server that is stopped while it waits must exit with 4 | As strict, for the new behaviour |
| The checker enters an unseen era for a told update | As strict. The replay is still exact, and a spoilt state is tested |
| A saved row may have 13 more bytes | As strict. The dismissal takes those, so there is no more room for a key |
| Rover's test expects one crossing after a restart | As strict |
| The stores' `write` takes its own append, as the keeper does | As strict. Fresh mirrors still read the store |
| The tests of origins and of a loss of power in a patch each have one more case | Stricter |
| Rigs gain parameters, and the lab's simulator rehearses its marks | As strict. Old callers keep their values |
| Three planted bugs are rewritten, and one has a new seed | They plant the same bugs. That their seeds still catch them was not checked |
| The scripts of `halt-makes-gap` and `spare-slot-ends-server` are deleted | As strict. `tally/events.rs` tests both bugs with real servers, though for 1 s and not 8 |

`.config` and `xtask/tests` are unchanged.

## Promises

| Change | Verdict |
| --- | --- |
| A deletion loses pending commands, and says so | **Weaker than S10** in its words. They were dropped before too, and were called applied |
| Half of a refused change of facts can be made again | **Weaker.** It is a known issue, and the cost of losing no confirmed change |
| Facts get 503 in more cases, with zones or with new, crashed or emptied servers | Weaker for their availability, and stronger for their safety |
| A step that takes 128 MiB is named, if 400 MB are free | Stronger. With less room the kernel may still kill first |
| `SECURITY.md` says that a leaked shard key gives away addresses' tags | Weaker in its words. It needs a leaked key |
| A stranger keeps the replies only by outrunning a client's first login from its address | Stronger |
| A server that is stopped before it joins exits with 4. A login evicts nobody from a relay. Views ask by way of another server | Stronger |
| `LIST.md` drops an exception to B6, and narrows one to B1 | Stronger |
| The known issues list what mended bugs have left | No promise changes. None of those six has a test |

## Afterwards

These were changed as the reader proposed.

- A9 allows `lost` there only if a deletion followed.
- The model keeps the last receipt, draws the old restarts, excuses only commands from before a deletion, and fails an erased command that is taken again.
- Half of the servers must be up in a test again, and rewinds must turn within a second if no server is dead.
- `void-gap-drops-confirmed.py` is back. Its two other servers may now refuse facts until the witness has thawed.
- The slowed client's test waits 900 ms. It and the short queue's fail without the fix, the second with 3.1 times the bytes against a bound of 2.

Nothing guards the seeds that the three wider searches now pass, or the runs of `slow-lossy-leader-stays` at 25%.

Another reader read these answers. It found that script laxer in one way: it passes without the second change, if the servers refuse that. The slowed client's test now begins later, and so demands a longer effect.
