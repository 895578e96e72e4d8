# A thirtieth check of the replaced tests

A reader who wrote none of it read each change of a test or a judge from `ae9fd898` on, and the changes that [the last reader](twenty-ninth-check.md#the-readers-own-changes) had made.

## [A leader whose ID has moved](moved-leader.md)

| Change | Verdict |
| --- | --- |
| `a_leader_may_be_paused_although…` waits for the new address | Stricter. It still waits for the eight endpoints too |
| It restarts the follower first | As strict. The former process is now the only absent one, so nothing else can cause the refusal. The old fault has a test of its own, which demands a stronger refusal |
| Neither test grows the cluster, so neither shows the harm | **Made strict:** the new schedule `outgrown` does. On `21b2c66a`, before the mend, `accept-loss` went ahead in both runs, and the old era went on confirming moves after the new one had been shown |
| The simulator's operator says `accept-loss` after a restore to before a patch | Slightly laxer, and accepted. It also does so for a shard whose replicas the patch did settle, where `resume` would work, and a loss there is excused. But the restore destroys every server that saw the patch's era, so such a shard could hardly resume before. The mark is read only by `may_resume`, and no judge changed |
| The simulator's operator writes its word twice, and seed 12083138 must pass | Stricter. But the simulator copies that logic from the command, so the seed shows only that the design is right |

## The last changes

| Change | Verdict |
| --- | --- |
| The simulator's judge searches with its full budget when the only accepted loss began a later era | As strict. Only the budget grows, and an era still counts as no loss only if a replay reaches it |
| [The read-back's pace](read-back-pace.md): 32,768 logins at once, and a longer limit for a fleet | As strict for S1, since every session is still read and judged. Laxer as a storm: a large run no longer shows that all its players can log in at once, and only `launch.toml` may be cited for that |
| A fleet's PostgreSQL has machines of its own and the shipped timing, and every run has the shipped buffers | No check changed. But a fleet's fault no longer strikes etcd and the database together, its cost has three more machines, and the store's figures from before do not compare |
| Puck's `lose_a_deletion`, and the tests that lost `should_panic` | Stricter |

## The check's own excuses

| Excuse | What it let pass | Verdict |
| --- | --- | --- |
| `copy_disk` tells the judge that the store is away | Nothing by itself: the copy does freeze the store, and the excuse ends with the thaw | Right |
| A store that is away excused late facts, corrections, trailing time, rewinds, figures, T1 and T2 | A real bug. The run for which the first excuse was added had met [`last-change-comes-late`](../bugs/last-change-comes-late.md). The guides say that those in memory keep every promise, and go on learning facts | **Made strict:** it excuses only logins and logouts. The schedule `store` declares its crash as a single fault. The new `world-last-change` failed on `21b2c66a`, with 8,739 violations |

## The reader's own changes

| Change to the check of the promises | Why |
| --- | --- |
| `drain` gives `resume` in one case: all of etcd restarted in that round, the disk was wiped before the cluster had settled, and etcd is still in doubt 10 s later | Seed 29201 demanded recovery with no word there. [The guide](../../docs/etcd.md#vouching) and L3 say that it needs one, and these are two faults. The faults and their timing are unchanged, `resume` must succeed, and it excuses no loss. Waiting for etcd before the wipe would have passed too, but without the race |
