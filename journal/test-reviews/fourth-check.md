# A fourth check of changed tests

This continues [the third check](third-check.md). A reader who wrote none of the changes read every test, simulator judgement and lab verdict
that changed from `f490e91` to `4b43b2b`. The verdicts come from reading, unless they name a run. The reader wrote the mends, which are in `9c3e924`, and nobody else has checked those.
The same reader [ran the cluster under faults](../../reports/fault-check.md).

## Weaker without cause, and mended

The system passes all four.

| Change | What it had lost | Mend |
| --- | --- | --- |
| `surge` offers four times `--sessions`, where it offered them once | Before, any refusal failed it unless `--seats` was given, so it was wrong. But then *every* refusal was excused, even in the first 5 s, when only 40% of the capacity is offered | T5 counts only the populations that have begun to join. From 5 s on any refusal is still excused, and no verdict asks that the capacity was admitted |
| `a_slowed_session_is_sent_digests_until_the_overload_ends` looks at what the reply told its state by | It no longer asked for a short header | It asks for both |
| The end-to-end test of deletion gives each deletion a key | It deleted one player twice with one key, so the second did nothing, and deleting a deleted player was untested | The second has a key of its own |
| The witness reads replies that have both news and a digest | No forgery reached the new comparison, and the digest of a state that the client had predicted was ignored | It compares that too, and has two more forgeries |

## Looser, with cause

| Change | Why it is right | What is left |
| --- | --- | --- |
| T5 excuses refusals while all servers are throttled | A fleet that has less than it needs has no room, and T5 then asks only for an explicit refusal. Refusing a returning player still fails | The excuse lasts 3 s or 5 s beyond the throttle, which is T6's time to recover. The guide did not say so, and now does |
| The simulator lets an export's page end before a player whose replay met other rules | The server ends a page there, as S10 requires, and fails the next one. Everyone before that player is still judged | It goes by who was ever struck, and does not ask for the next page |
| The simulator's clock for a refused command starts again once the command is confirmed | S11 is about keeping a command out, and this one is in. A repeat that is refused for 2 s still fails | |
| `assert_steady` in `replies.rs` goes by the reply's inner form | Steady replies now carry news behind a digest. With the old assertion put back, three tests fail on just that. For digests it is stricter, since the digest must come alone | |
| The checker and the witness compare 32 bits of digest, not 64 | The wire has no more. A wrong state passes once in 4 billion comparisons, and a fork is compared again at every later reply | The news in a reply whose base was lost is not decoded, and only its digest is judged |
| `store-two-disks` has an operator promote the last machine | The promise is that offline players survive two crashes, and it lets logins wait while the store is away. The faults, load and verdicts are the same | The scenario no longer shows whether patroni recovers alone. In our run, logins waited 27 s, until the operator acted |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| The store's tests for terms on rows, tombstones' keys and keys of deletions | Stricter: four new tests in the node, two more cases in the store's contract, and a planted bug. No assertion was removed |
| The third check's own mends, in the checker, the simulator's S12 and the handover without the store | Stricter |
| `digest_share` counts states that only a digest confirmed | It decides no verdict. A reply with news that the client could apply is not counted as a digest |
| The wire's tests and vectors, the client's rig, and the cheats, for omitted inputs | As strict. No cheat lies about how many it omits |
| The new formula of the digest; nanoseconds and the histogram in the load; reads sent to each server in turn | As strict. The histogram is tested against the library that it replaces |

No player of the lab, the simulator or the witness sets a send rate. Only one test of the client does, and it missed a pause of 5 s.
