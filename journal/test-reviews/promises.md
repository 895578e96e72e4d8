# The check of the promises, after protocol 6 and eras that are no loss

What changed in [testing/promises](../../testing/promises/README.md), and why each change is as strict. It was made from the protocol's page and the guides alone. [The report](../../reports/promises/09-6891ce4c.md) has the runs.

## Schedules

| Old | New | Why it is as strict |
| --- | --- | --- |
| `crashes-on-disk` and `power` had to recover with no operator | The same faults. What stalls gets `resume`, and never `accept-loss` | `resume` excuses no loss: the judge demands the same states, commands and bars on tokens as before. It is given only where `status` shows a stall or a doubt of etcd |
| `settings` ended with a crash of all servers, and no operator | The same crash. Every shard must stall, and then resume | As above, and the stall is demanded |
| `old-disks` had to recover unasked once the latest disks were back | The same disks. Every shard must stall on the latest too, and then resume | As above |
| `two-old-disks` let a shard go on unless its one client had a proof | The same fault. Every shard must stall | Stricter: no shard may go on |
| `older-witnesses` | `old-disks-in-play`: the same fault, and every shard must stall | Protocol 4 is gone |
| `older-clients` | Deleted | It was `crashes-on-disk` and then `old-disks`, with clients of protocol 4. Both remain |
| `etcd`, with an odd seed, has a server down for good | The same faults and limits on time. After a fault of all of etcd, and not of its leader alone, the servers may doubt it, and `resume` must end that with no loss | The missing server cannot vouch. Before, nothing looked at whether the servers used etcd again |
| `rescue-undone` expected the store to be ready after the merge | It gives `accept-store-loss` after the merge | The guide asks for that word where a shard has no log. The judge is told only of a "second word", which excuses no loss at all |
| `compacted` filled etcd until the servers compacted it | It compacts etcd itself, past every revision that the absent have seen | The servers no longer compact. The absent server and relay meet the same gap, and the same crash follows |
| `restore` repeated a failed restore without telling the judge | It tells it | A word no longer excuses anything once all is quiet again: see below |
| Every schedule that may stall went straight to `accept-loss` | It tries `resume` first, unless a disk was put back. If the store has restarted and is then `behind`, it gives the second word | Stricter: a shard that resumes may lose nothing. The second word excuses nothing that `accept-loss` did not |
| A cluster had recovered once every shard was protected | No server may doubt etcd either | Stricter |
| PostgreSQL ran with no standby | It still does, with `store.allow_unsafe_commits` | It is refused otherwise |

`resume-all`, `loss-then-restart`, `false-resume`, `whole-site`, `etcd-in-doubt` and `unseen-restore` are new.
No schedule of single faults gives any word, and neither do `hiccups`, `carried-anyhow`, `soon`, `drain`, `stop-all` or `poison`.

## Rules of the judge

| Old | New | Why it is as strict |
| --- | --- | --- |
| A new era needed an operator's loss at any earlier time, and then every later era of the run was excused too | A loss excuses nothing for a player who has played since all was quiet again. Any other era needs `resume` or the end of two servers since that player last played. It must continue the last state that anybody saw, step for step | A single crash still may begin no era. The steps across the break are held to S2, S6, A5 and A10 |
| Every first Welcome of a new era had to have the loss flag | It may lack it only if the era has such a cause, nobody else shows that the shard had a loss meanwhile, the state continues the confirmed one, and *continues from* is not below that | Where only a loss can have begun the era, the flag is demanded as before. The project's client is judged by the same rule |
| A player whose only visit was lost, or who was deleted, could go untold | It must be told, and so must a newcomer, unless its token says that it is younger. Then it must not be | Stricter |
| | After a false `resume`, or with everything put back, states may go back. No tick may have two states, and *continues from* must be below the confirmed tick exactly if that state is lost | Only the two new schedules say so |
| Commands, receipts, S7 and deletions were judged within a stretch of ticks | They are judged across eras that are no loss. A receipt's tick is counted in its own era. If nobody saw that era, only its number is judged | Before, such runs had one stretch, so all of them were judged |
| A token could pass in any later era | Only after a loss | Stricter |
| A kick barred tokens dated before it began | And those up to 0.99 s later. A client tries one from a clock that is 0.9 s fast | Stricter |
| Inputs and views had to stop by a kick's or a deletion's answer | By a second before it, if the request took a second | The answer comes a second later than it did, so the old rule would have become looser |
| A view's positions were not judged in any run with a loss | They are judged up to the first loss. A view's tick lacks its era, so it must fit one of the eras that the player was in at about that time | Runs with restarts are still judged |
| A player could be absent only after its own deletion, or a loss | Also after a restore, if an earlier backup held its tombstone | The guide says so. In return, a backup must now hold the tombstone of each deleted player |
| O1 excused the States of a worker that might have carried a login unasked | Nobody is carried unasked, so all States to the 152 clients who do not ask count as the owner's | Stricter |
| O1 knew a carrier by its address, and so took one that had moved for an owner (`replace` 16054) | A worker that a client has asked to carry stays its carrier when the schedule moves its server | The same workers are excused, for the same eight clients |
| | No datagram to or from a player has over 1,200 bytes (C9). The link takes larger ones, and a counter sees them | New |

Eight forgeries are new, and two sound records that must hold.

## What was wrong at first

- A receipt from an era that ended before anybody had seen its player broke A7. The era's origin is unknown then.
- The project's client is also told by *continues from*, so its alarm does not show that the whole shard had a loss. Only the flag does.
- `false-resume` put the store back without telling the judge, and so broke O18.
- The forgery `era-undoes-deletion` dated its deletion before the player's first state, and so forged nothing.
- A restore deletes a player again, which broke A4 and O10 until the record held backups' tombstones.
- `unseen-restore` first always ended with `accept-loss`. But servers refuse to start if the store shows a later leader, and the guide then leaves only a new cluster.

## With patches

| Change | Why |
| --- | --- |
| Tally has versions. A migration adds one to two fields, and each version steps with that offset. The recorder takes it off and counts it | So the old judges see a patch as a restart, unchanged. A migration that is missed or doubled shows in the count, and a step by the wrong version breaks the chain. Without a patch the count must be 0, so no byte goes unjudged |
| A refusal for the game's version breaks C4, where it broke T5 | It is right only for a client of an earlier version, or during a patch |
| `unseen-restore` always ends with `accept-loss` again | A server that the store contradicts now starts, so the guide's second way must work. The branch that opened a new cluster is gone, which is stricter |
| A client whose last state was an era's first may be told of a loss, if that era was put back and the record has a state of it that is gone | A false alarm, in `whole-site` with seed 701. The judge said "it has lost nothing" of a player who had lost 120 steps and three commands, and the protocol demands that it be told. A second reader has checked this change |

**One more false alarm.** A deletion explains a new life only if it was answered after the old life was first seen in that era. But a backup may take a state seconds before it ends.
So a slow backup across a restart and a deletion broke S1, A4 or O10. For that one comparison, the judge now dates a backup by its start.

## With the living world

A second reader has checked these.

| Change | Why |
| --- | --- |
| V1 also takes a view whose tick and position `/v1/near` gave in an era of which the record has no state, if the player's replay passes through that position between two eras | A false alarm, in `stop-all` with seed 28102. A view's tick lacks its era. The player had made 86 fillers in an era that no client or read saw, and the judge compared tick 86 of the era before |
| Each node has a process group of its own, where it had a session | Linux schedules sessions as groups. When the check was given a higher priority, its servers did not inherit that, and ran behind its players and judges: 3% to 55% of inputs were on time |
| In a living game, a correction with no filler or command breaks S9 only if there was no update either. With an update it is judged under W1 | A late fact or a jump of the time is a rightful correction. A game without surroundings is judged as before |
| `--forge` runs the living game | It then has the record for all the forgeries. Its trail is 20 words and not 52, to make room for the world |
| A new era has lost nothing of a client's only if it *began* with all the steps that the client had confirmed | A false alarm, in `false-resume` and `whole-site` with `--world` and seed 28206. One confirmed filler was lost, the login's filler gave the same bytes, and the judge objected to the player being told. It now requires that |
| In `etcd` with an odd seed, a shard may be exposed as `no_coordinator` while a server doubts etcd | The schedule expects that doubt and ends it by `resume`, but first demanded `protected`, which the runbook rules out. With seed 28301 it so gave up, and accepted a needless loss. After `resume` all must still be protected, and T3 holds throughout |

Three rules of W1 changed within an hour of being written, each with [its document](../../docs/build/world.md):

| First | Now |
| --- | --- |
| An old store excused lost facts whenever no server ran throughout | Stricter: only after `accept_loss`, or if no server has its latest disk |
| Players had to learn and forget facts while no server had any | Laxer: the guide says that they keep those that they know, and learn none. `store-flips` with seed 28206 broke the first rule |
| `/v1/time` could be 60 ms old, which no document promised | The same again. It was 1 s while the guide allowed "some tenths of a second" on busy cores, until `8ac5c2fe` mended the server. The worst seen was 310 ms |

## With room for each command's events

A calm run had gaps only where a tick's commands and its step overflowed the slots together. Once each call had its own room, `--forge` had no gap to alter.

| Change | Why |
| --- | --- |
| One step in 1,024 and one command in 64 emit four events into three slots | A calm run drops about 200 events again |
| A missing event is excused only by later ones of the same step or command | Stricter, as [the guide](../../docs/build/world.md) now is. `9f52cbd2` breaks this rule |
| A forgery that finds nothing to alter says so, and counts as missed | `false-gap` searched for ever |
| `figures-stay-away` and `lingering-figure` last longer by the recorder's hiccups, and `false-trailing` picks a rewind that has none | The judge excuses hiccups, so all three were missed on crowded cores. On a single core `false-trailing` still finds no such rewind |

A second reader, a model, found the workload wider, the judge stricter, and each forgery still a broken promise.
