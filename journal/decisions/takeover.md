# Takeover: what counts as proof

**The problem.** A new owner must hold every entry that any client has seen, and the old owner must
never save another, with no help from clocks.

**The starting design** was Vertical Paxos with majorities: fence two of the three members. We kept
the shape and sharpened the rule. An entry is saved by the owner *and* a follower, so the quorums
are only {owner, A} and {owner, B}. The sets that meet both are {owner} and {A, B}. So a takeover
needs **the owner, or every follower**.

That is the same as two of three when the owner is dead. But it also covers a crew with one
follower, with no special case. And that lets an owner drop a dead follower at once, with one
compare-and-set, instead of waiting until a replacement has copied the shard. The shard can survive
its owner's death again about 260 ms after a follower's.

**Restarted servers.** A restart is a new incarnation, and acks count by incarnation. So promises
need no fsync. But after a power loss on every machine, disks are all there is, and nothing on a
disk can tell that it is last week's, put back by mistake. So a disk never stands alone: a follower's
disk counts only together with the owner's. Each saved entry is on both, so one may lie.
The cost is that a power loss on all *and* one destroyed machine stalls some shards until an
operator decides. We prefer that to a silent rollback.

**A wrong guess.** The first version kept one flag per copy: "whole". A copy that had been refilled
by a snapshot after an empty restart was whole again, and could then stand in for entries that only
the earlier incarnation had acked. The model check found it within minutes
([model-check.md](model-check.md)). A copy now records the incarnation since which it is unbroken,
and proves nothing about earlier ones. That also removed a rule: a copy from an unclean restart no
longer needs a snapshot, and catches up from the log like any other.

**Asking first.** A claim deposes the owner, so a server that cannot hear would depose everybody.
A follower therefore canvasses the crew, with no promise asked or given, and claims only if the
answers would be enough to finish. One bad link deposes nobody, and a stalled shard burns no epochs.

**The log is bytes.** A position is an epoch and a byte offset. Streams cut the log anywhere, so
one mechanism serves any MTU and any size of entry, and acks are single numbers. Followers apply
at once and never truncate: a copy that went the wrong way is replaced by a snapshot.

**UDP between workers, not TCP.** Considered on paper only. TCP would have given us windows and
resends for nothing. But its least retransmission timeout is 200 ms, a snapshot would block the log
behind it, and the simulator would have to model it. Resending from the last ack is 40 lines.

**Offline players** would have made snapshots hard: a store that holds an unsaved version must be
rolled back together with the log. So a session is evicted only after all its changes are saved.
Every version in any vault is then part of the one true history, the newest simply wins, and
vaults can be merged in any order.
