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
| The simulator's judge [takes covered updates](../bugs/covered-updates.md) and [the ticks of fillers](../bugs/too-many-paths.md) from the leaders | Accepted, though the judge now hears the judged. Told fillers only narrow a search, told updates must be of facts that were put and of a lawful time, and the replay must give every byte. One thing can pass that used to fail as undecided: an unseen step that forgets a fact, or learns a true one, at the wrong place |
| The judge [searches when a late delta contradicts its guess](../bugs/delta-on-a-guess.md) | Accepted. That reply's digest must still be of a legal state. Its delta's bytes go unread, but no client uses so late a reply |
| [The simulated backend](zones.md) repeats a stranded creation, and a frozen worker excuses no wait | Stricter for S11. It no longer deletes a player whose creation is unanswered. Either outcome of that race is right, and the check of the promises leaves it out too |
| `moves_nobody` allows a pause of 300 ms | Its demand of no correction stands, and the bound is new. The pause is a cost of the new design, which the guide states |
| Puck's `lose_a_deletion`, and the tests that lost `should_panic` | Stricter |

## The check's own excuses

| Excuse | What it let pass | Verdict |
| --- | --- | --- |
| `copy_disk` tells the judge that the store is away | Nothing by itself: the copy does freeze the store, and the excuse ends with the thaw | Right |
| A store that is away excused late facts, corrections, trailing time, rewinds, figures, T1 and T2 | A real bug. The run for which the first excuse was added had met [`last-change-comes-late`](../bugs/last-change-comes-late.md). The guides say that those in memory keep every promise, and go on learning facts | **Made strict:** it excuses only logins and logouts. The schedule `store` declares its crash as a single fault. The new `world-last-change` failed on `21b2c66a`, with 8,739 violations |

## The reader's own changes

| Change to the check of the promises | Why |
| --- | --- |
| `drain` gives `resume` in one case: all of etcd restarted in that round, the disk was wiped before any other server could use etcd again, and it is still in doubt 10 s later | Seed 29201 demanded recovery with no word there. [The guide](../../docs/operate/etcd.md#vouching) and L3 say that it needs one, and these are two faults. The faults and their timing are unchanged, `resume` must succeed, and it excuses no loss. Waiting for etcd before the wipe would have passed too, but without the race. A second reader found that my first version also excused a doubt that arose only after the wipe. My second asked for a doubt before the wipe, and failed the seed again: 0.1 s after its start etcd does not answer, so nobody doubts it yet. The second reader accepted this third one |
| In `lingering`, a stop may exit with 4 if that server is wholly cut from one that still leads a shard | Seed 30219 demanded 0 of a server that had not heard a leader for 24 s. [The guide](../../docs/operate/restarting.md#stop-a-server) says that it gives up after 4 s without the shard's leader, and 4 is the cautious answer. No loss is excused, and every other stop must still give 0. A second reader agrees |
