# One rule for going on, and eras that are no loss

> A shard goes on unasked only on the word of a process that never stopped, or of its seal. Otherwise it stalls. An operator's word ends the stall, in a new era.

## The problem, and how we knew

With `saved = "disk"`, a shard went on by itself from the unsealed disks of its leader and followers. Nothing on a disk shows that it is the latest, so we added parties who could object: a floor in the store, then in etcd,
then on the other servers, then clients' bare word, then clients' proofs. [Each had a case that it missed](../bugs/two-old-disks.md), and one [let cheats stall a shard](../bugs/false-witnesses.md).
We had proved that no fix was left. But the proof rested on our own promise to go on unasked after several faults at once, and only service across a single crash was ever required.

Seals had a hole of their own: [a site that was put back whole](../bugs/whole-site.md) used 3,889 ticks twice.

## Options

| Option | For | Against |
| --- | --- | --- |
| One more objector | No operator after a crash of everything | The last second's moves leave the same bytes in both histories, so none can be complete |
| Stall, and have only `accept-loss` | Least code | After a power cut on the latest disks, every player is told of a loss that did not happen, and backends must ask about every command |
| **Stall, with a second word, `resume`** | The one party that can know says so. Nothing is lost, and nobody is told | An operator after such a crash, and a kind of era that is no loss |

Kafka's clean-shutdown file and PostgreSQL's timelines are the same two ideas.

## What went

Floors in the store, in etcd and on other servers' disks; the wait of reads, commands and views for them; proofs in replies and probes; witnesses; `believe_older_clients`; and the tie between a request's serial and the length of the log.
With `saved = "disk"`, a reply is about 12 bytes shorter, and a command or a view no longer waits for etcd.

**The last frame's copy stays.** We meant to delete it, since unsealed disks are no longer proof. But after `resume` they are again, and an operator who truly says "these are the latest" cannot know that [a last frame has rotted](../bugs/two-rotten-frames.md).

## `resume`

The word makes up for a missing seal, and for nothing else. So the disks must still make a recovery quorum: the leader's, or all its followers'. The old rule wanted both sides, but only in case one disk was old.
The API asks each member for its standing before it writes anything, so that it can name the cause, and the candidate checks again. It resumes the shards that it can, because otherwise one emptied disk would make `accept-loss` the only word for all of them.

A true word needs no wait, since the answers fence the old leader. It waits for the leases all the same, as `accept-loss` does and with the same code: the word may be false, or the coordinator an old one.
For the same reason a replica from an unsealed disk is set aside, not deleted, when it is replaced in a later era.

## An era that is no loss

The placement, the log and each snapshot record the **last loss** beside the era. A session that is lifted across it is told, and one that is not remembers the tick that it **continues from**. The Welcome gives that tick, and a client that holds a later one tells its game.
In older records every era was a loss, so a missing field reads as the era itself.

| Question | Tried or weighed | Chosen |
| --- | --- | --- |
| How do residents enter it? | Lift them in place, at once. That needs no store. But after a false word, or if disks and etcd go back and the store does not, an old resident would outrank its later row | They become stale, as after a loss, and the later of resident and row goes on. So logins after a full restart need the store |
| Who writes the era? | The claim, by the pre-votes: a pre-vote may be withheld, so a live member could go unheard. A write of its own: one more round to etcd at each start | The write that names the new leader. The candidate first waits until each member that may still run has answered or is down, so that a needless era logs nobody out |
| Two starts within one second | Eras are seconds, so both would take the same. To wait in the candidate would let its followers displace it after 1.2 s, and each would then wait anew | An era's first write to the store, which every login and read waits for, waits until the calendar has passed the era. That is one condition, for every kind of era, and costs a second at most |
| A copy that holds an operator's word | At first a word's era always counted as new | It does only for a process that saw it begin. 23 of the node's tests failed at that, because their rig started servers without a map |

Three things had taken "a later era" to mean "after a loss", and now go by the last loss: which imports are allowed, when unreplayed steps may be given up, and which replaced replicas are set aside.

**What it costs.** After a full restart, clients log in again, and the inputs that they made while the cluster was down, up to 2.35 s, are dropped. Before, those were replayed.
A player's log of commands keeps one receipt for each era in which it forgot some, up to 4,096 eras, so weekly restarts do not fill it.

## Checking it

The checkers took an era's first state on trust, which would have made every restart an excuse. Now they replay the way to it, unless a loss was accepted. Nobody knows how many steps the old era took unseen,
so the search tries runs of the inputs that were sent and runs of fillers, those with the fewest changes first. Where a loss would excuse the era anyway, it gives up after 5,000 steps.
The simulator also says which shards have had a loss, so that another shard's excuses nothing.

The node's toy game has few states. A test there expected the checker to catch a false `resume`, and it did not: some run of the 235 unconfirmed inputs and fillers led to the same bytes as the old disks held.
So the checker's own tests of this use Skyreach, and the node's tests also rely on the client's comparison of ticks.

## Results

| Check | Result |
| --- | --- |
| The simulator, seeds 4400000 to 4403999, old disks drawn by default | No failure. 1,477 resumes, 1,510 starts from seals, 10.4 million states |
| 800 seeds of `beyond` with only old disks, stops and crashes of everything, cuts, gales and restores | No failure. 684 resumes, 317 starts from seals |
| The model check, with seals, any number of old disks, and `resume` | 19 tests pass, in 68 s on five busy cores. An unsealed disk as proof, an old seal, a resume from gaps and a false word each lose an entry |
| Planted: `unsealed-disk-is-proof`, `restart-counts-as-a-loss`, `resume-ignores-gaps`, `start-from-seals-keeps-its-era`, `era-used-before-its-second-ends` | All five are caught |
| Real processes: everything put back; all disks back by 0.3 s; single crashes and an orderly stop | No tick twice; all 32 shards stall; no operator is needed. One run each |
| Real processes: four servers and the store killed, with `saved = "disk"` | `resume` took 3.5 s. 100 of 100 players kept their last state, and every command was `applied`. After `accept-loss` instead, the restarted store is `behind`, and needs a word of its own |

The fault `troubled-island` showed a leader that outlived an operator's word and never went on: 4 seeds of 120. It waited for a fresh answer before it dropped its last follower in another zone, and asked the shard's lease,
which is not renewed while a word waits. It now asks the worker's.
