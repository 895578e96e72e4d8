# One ranking of who can lead or follow

## The problem

A worker's `Condition` holds one trouble. Others were in further fields of its `Load`, or were not gossiped at all, and most choosers asked only whether the condition was `Fit`.
Testers, who were models, found six bugs of that kind: `offered-to-the-blind`, `cannot-save-keeps-shards`, `misses-the-opening`, `deserted-with-a-spare`, `protected-across-a-cut` and `long-probation`.

## The design

`Load::as_leader` and `Load::as_follower`, in `crates/node/src/rank.rs`, each give an ordered `Rank`. The first names every field of `Load`, so that a new one does not compile until it is judged.
Handovers, offers, recruiting, tidying, stand-ins and the status all compare ranks.

| Rank | As leader | As follower |
| --- | --- | --- |
| `Unable` | Down, cut off, without a disk, or emptied by an operator | The same |
| `Leaving` | Draining | The same |
| `Aside` | Has stepped aside | The same, for any cause |
| `LastResort` | Its disk is on probation | |
| `Blind` | Lacks the coordinator | |
| `Hampered` | Lacks the store or a date, loses packets, or is closed | |
| `Good` | None of these | Fit |

## Options

None of these was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| A blind worker is unable, and declines offers | The flag trails etcd's return, and a worker that only cannot hear etcd can still claim. As the last choice it costs nothing |
| A blind follower is replaced | Workers notice an outage of etcd, and its end, at different times. Each outage would copy shards |
| Back off from a lapsed offer as from a stuck follower | The same. A lapse only orders the successors |
| A worker steps aside whenever another outranks it | A blind leader serves its players well. Stepping aside stays with `OutlierPolicy`, which has the cap and the probations |
| A worker whose writes fail steps aside unless others complain too | Others may have nothing to write. They must show a confirmed write |
| Gossip the stage of a patch | A restored etcd counts versions anew, so a peer's word could open a world that is closed |

`founder_of` still takes every fit worker. All servers lack the coordinator for a moment as they start, and the first to have it would found every shard.

## The server's own choosers

| Chooser | Verdict |
| --- | --- |
| `writer::find` | It took the first fit server, even one that lacked the store or a date, and so refused every change of facts that raced. It now takes the best |
| `can_take_over`, before an operator's word | It counted a drained server, so a loss was accepted that nobody could carry out. It now needs two that can follow, and one of them with the coordinator |
| `can_be_spared` | It counted servers that were not in service: see [`accounts-move-shards`](../bugs/accounts-move-shards.md). A blind successor counts, since a leader serves on until another claims |
| `has_successors`, in a stop | Sound. A blind successor counts, so a stop waits up to 20 s for the coordinator rather than leave its players without a leader |
| `peers_that_are_up` | Sound. A witness counts only once it has answered that its disk has the note, and the next is asked if it does not. One with a stalled disk costs a change 300 ms |

## The simulator

It had never told a worker that it lacks the coordinator, so no seed could have met these ranks. It now does, after 3 s, as a real server notices.

| The same 1,000 seeds | Before | After |
| --- | --- | --- |
| Seeds that failed | 0 | 0 |
| From a crash to a new leader, at the median and at most | 243 and 419 ms | 236 and 438 ms |
| The worst pause within the promise | 919 ms | 828 ms |
| An idle worker's datagrams a second, at the median | 91 | 92 |
