# Sealed disks, in place of a jump

## The problem, and how we knew

One player whose input made the game loop cost one server, as promised. But two such players, on two servers of one replica set, stalled 4 to 7 shards of 32 until an operator
accepted a loss, and six stalled nearly all (8 runs of 8, against `34221ac`). By default a disk trails the log by 50 ms, so a restarted server could not say that it had all that it had confirmed.

The other half was the jump. A server that met a failure which another had already reported jumped out of the running call, from a signal handler. Rust does not define that, the
`Game` trait had to warn "take no lock", and it did not work for a call that sleeps in the C library.

## Options

| Option | Why not |
| --- | --- |
| Park the thread, and start a fresh worker in the same process | The stuck thread owns the replicas, so the log must be saved apart from it anyway. It may also hold the allocator's lock |
| Have the watchdog read the stuck worker's logs | It reads memory that another thread has borrowed mutably. That is as undefined as the jump |
| Hand the disk a batch in every pass | Each shard would take a record of 11 bytes for one or two inputs |
| **Keep the unwritten log behind a lock that the worker never holds while it calls the game** | Chosen |

Each pass copies its new log there before anything is sent. The disk still gets one batch every 50 ms. To end, the watchdog takes each disk away from its worker, which then
blocks before its next send, writes what is left, and adds a *seal*. An orderly stop now writes the same seal.

## Why a sealed disk is proof by itself

We had held that [one disk is never proof](takeover.md), since it may be an old one. Our first plan kept that rule. It fails in one case: the leader's machine is gone, and the successor
is ended by its replay of the dead leader's steps. That is one crash and one player, and the shard would wait for a leader that never returns.

But a seal cannot be old. It names its incarnation, and that incarnation wrote nothing afterwards. If the next incarnation finds it, no later state of that disk can exist. So a replica
now says from which incarnation on it is complete by its disk's word, and from which for certain. The second counts as a running process does.
But it cannot show that the map is the latest, so the sealed disks of one side alone [also ask the store](../bugs/unseen-restore.md).

## The second server

The report can still lose its race with the takeover, if the first server is frozen, starved or cut off from the coordinator, or was handing that very shard over. The simulator met
the last case in 2 of 1,000 runs with several poisoners, where a watchdog takes up to 160 ms. The second server cannot leave the call, so it seals its disks and replaces its process with a new run of the same command.
It needs no supervisor and is not lost, but its players fail over as in a crash. So one player can, rarely, pause two servers' players. Only running the game in a sandbox would prevent that.

We considered restarting in place always, which would spare an operator Kubernetes' back-off. We kept the end, because a process that may have a damaged heap should be seen to fail.

## What it showed

With six servers and 100 bystanders, the longest pause was 250 ms for two loops, 142 ms for two crashes, 336 ms for two hangs, and 357 ms for six of all kinds at once.
Each poisoner ended one server. The crate `sjlj2` and about 150 lines around it are gone.

The fingerprint's run used the jump too. A thread that loops there is now left at the lowest priority.
