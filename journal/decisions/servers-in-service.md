# A server and its replacement count as one

## The problem

Half of 12 servers were replaced under new IDs, twice, and etcd was then frozen for 8 s. Everybody paused for 7.6 s.
Without etcd, [a lease](lease.md) needed a majority of all members, and 12 of the 24 were gone. `retire_on_stop` cured that, but it is a setting, and does nothing for a machine that is taken without notice.

## Wrong guesses

We twice looked for a safe way to make the majority *smaller* by default, and found none.

| Option | Why not |
| --- | --- |
| `retire_on_stop` is on | SIGTERM does not say whether the machine will return. Each rolling restart, and each update of a StatefulSet, would bar every ID |
| It is on if the data directory was empty at the start | So is every server's, the first time |
| The others retire a member that stopped in order, after some time or once a newcomer has joined | A machine that is away for repairs would be barred, against the guide |
| A drained server leaves the majority, and may rejoin | An accepted loss would have to count it as unaware for ever. After one rolling restart that would be every server |

## The quorum need not grow

The [argument for the lease](lease.md#two-halves-of-one-quorum) never uses that the quorum is a majority. The takeover waits until fewer servers are unaware than the leader has *said* that it needs. So any number is safe, provided that it never falls.
A majority is only a bargain between two kinds of service: a small quorum plays on without etcd, and a large one lets `accept-loss` go ahead with more servers absent.

| The quorum is a majority of | |
| --- | --- |
| The most members at once that had not written that they stop | One more record in etcd, and no help for a machine that just vanishes. Not built |
| The most servers that this process has heard at once | A server that restarts during a disaster would say 2, and `accept-loss` would then need its flag. Not built |
| **The same, or what any other worker gossips if that is more,** and never more than a majority of the members | Chosen. No record and no message changes |

Servers that are draining are not counted, so a replacement may start as soon as the notice comes. The quorum is never larger than before, so nothing stops that used to play on.

In [the model](model-check.md#the-lease) the leader now picks any quorum that it likes. It holds, and breaks if the quorum may fall.

## What it costs, and what is left

- Replaced servers that nobody has retired are still absent ones to `accept-loss`. With 12 in service and 3 replaced, it asks for `--absent-are-stopped` once 4 more are absent, where that took 5.
- A fleet that *shrinks* by half, or is first doubled and then halved, must still retire those that left. To its leaders that looks exactly like a cut through the middle, beyond which their loss is being accepted.
- A restart of all of etcd still waits for every member's word, or for an operator's.

## A suspected hole

This was found by reading, and is older than the change above. `accept-loss` took a leader's quorum from the latest process with its ID.
Suppose that a leader and a follower are cut off, the cluster grows, and the leader's ID is started on another machine. The new process gossips a larger quorum than the old one needs, so the takeover may not wait for the old one's lease.
Now the quorum counts as unknown, and so as two, once the ID has moved. Remembering each process's quorum in the gossip would refuse less, but a server that started later would not know it.
A test with real processes showed the command going ahead before the mend. It does not grow the cluster, so a wrong confirmation itself was never reproduced.
