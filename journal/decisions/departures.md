# A server that is drained says that it has left

## The problem

A StatefulSet gives each server its pod's index as its ID. Scaled from 14 to 6, the survivors were no quorum without etcd, which needs over half as many as were ever up at once, and a restart of etcd waited for the eight that were gone.
Retiring those mended both, but barred their IDs, so the morning's pods could not start. We had [twice looked for a way](servers-in-service.md#wrong-guesses) to make the quorum smaller by default.

## The options

| Option | Why not, or why |
| --- | --- |
| Take IDs from the pod's UID, with `retire_on_stop` | Each restart is a new member, IDs have 16 bits, and a volume belongs to its ID |
| A `preStop` hook or an operator that knows the replica count | A second program, and only for Kubernetes |
| The others drop a member that has been down for long | To them that looks the same as a cut |
| Let a retired ID start again | The lease rests on a count of retirements that never falls |
| **A drained server writes its departure, and its next start ends that** | Chosen, and the only one built |

A server cannot know whether SIGTERM means a restart or a night, and need not. It writes the record only after its workers have stopped, if no shard names it or is stalled, and if it is sure of the coordinator. A crash or a partition writes nothing.

## The lease

We had rejected this design, because "an accepted loss would have to count it as unaware for ever". That was wrong. It must count only the departures that the lost leader was not heard to know of.

Each record says how often its server has left. A leader gossips its quorum and the sum of those counts. A departure lowers the quorum by one at most, so the two together never fall. `accept-loss` writes that total, and the takeover adds every departure to the servers that are unaware.
The same count covers an earlier process of a server that has left, which may run on beyond a cut. As with a retirement, a leader counts a departure only once its map is current.

The quorum is the smaller of two figures: [the old one](servers-in-service.md), which never falls, and a majority of those that have not left. On paper we first had one figure, lowered at a departure and raised at a return.
Raised to a majority of those in service, it sinks in a rolling restart while other members are down. Raised by one, it creeps up, since gossip may bring a peer's higher figure before the map brings the reason.

## What a departure does not change

| | Why |
| --- | --- |
| The number of zones | Restarting a zone's only server would otherwise let states be saved in one zone |
| Admission's memory of the whole fleet | A rolling restart would refuse players at the peak |
| The notes of facts on the servers' disks | The two that noted the last change may both have left. After a salvage of shard 0 they count as absent |

## The roll call

A server that has left is not waited for, and returns as a new one joins: with nothing to remember, whatever its disk. A question says how many servers its asker has heard of, so that nobody vouches to a server that it would not remember. A return changes no such count, so returns are added to it. The model finds a believed old copy without that.

## What went wrong

- A server that had left was listed as a failover, since its last report, which said `draining`, went with its record. An existing test found that.
- The model's first run gave a counterexample that was its own fault: a server that returned after the loss did not read the map.

## What it gives

All on four cores that 14 servers, etcd and the generators shared, in the dev profile. So the 20 ms were missed throughout, and say nothing.

| Run | Result |
| --- | --- |
| `night-and-day`, 600 players, 1,000 facts of which 100 change each second | No correction. The worst pause at a shrinking was 657 ms, and 60 ms in an outage of etcd. All 12,923 changes were confirmed, the slowest 4.2 s after it was due. 12 of 8 million inputs were dropped, at one shrinking |
| The same before that, while a compiler used those cores too | 44 corrections, a pause of 973 ms, and a change that was 6.4 s late |
| One shrinking, 100 players, a writer of facts on each server that stays | None of 1,541 changes was refused, and the slowest took 740 ms. Where the trial's 4.2 s go is not traced: its writers queue behind each other, and some begin on servers that leave |
| CI's small version, against servers without departures | Everybody paused for 3.6 s in the outage, and the backend's change of a fact failed |
| The rehearsal on a control plane of 1.34, with no players, once for each family of IP | Three times, 6 servers were settled 2.1 to 2.8 s after `kubectl scale`, and 14 after 3.6 to 4.8 s |

Play needs the quorum only while etcd is away, so each night of the scenario has an outage of etcd.

## The world's file

It was kept only because a variable outlived its use. With a file of 500 MB, a server had 542 to 550 MB of its own, and now has 39 to 50. A view server had 523 to 525, and has 19 to 21 (three runs each, in turn).
The allocator is told to keep freed pages for a minute, so they are returned by hand. The file is still read whole at the start, so the peak is as it was.
