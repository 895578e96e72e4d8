# The coordinator

## The problem
A takeover writes a shard's placement twice, by compare-and-set: to claim, and to activate. A dead server's heirs do that for hundreds of shards at
once, while players wait. One lost machine may hold both a server and etcd's leader, and the pause must still be under 2 s.

## An interface with no answers
A write can commit and its answer be lost, so callers must cope without one anyway. The interface therefore has none: write, repeat, and watch for a
later version. That makes a write safe to send twice, which everything below relies on.

It has one trap. Two processes started with the same config would register the same bytes, and each would take the record for its own, and so share
an incarnation and its nonces. A registration therefore carries a random number (`twins_never_share_an_incarnation`).

## etcd
**The client.** The plan was the `etcd-client` crate with a vendored `protoc`. But it is that crate's own build script that runs `protoc`, and Cargo
gives us no way to point it at a binary inside another crate. Users would have had to install one. We use `tonic` and `prost` directly, and declare
the four calls' fields in `etcd/proto.rs`. The tests run them against a real etcd (3.4.23 here).

**Losing a member.** The obvious design uses one member, and moves on after a timeout. We did not build it. The timeout must be under 300 ms for
the 2 s limit, yet longer than a login and a snapshot on a loaded etcd, or the client goes round for ever. Instead no timeout is on the path:

- Every member is watched at once. Each stream starts from a linearizable snapshot, and versions say what is new. This costs three times the watch
  traffic, which is nothing next to play.
- A write that is unconfirmed after 100 ms goes to the next member as well, and the first attempt is not cancelled.
- Up to 100 independent compare-and-sets travel as nested transactions in one request.

Measured: from the signal until a second client has seen 256 keys written twice. Three members on loopback; the victim is the member that the writer
prefers. The 32-core machine was heavily loaded by other work (load average up to 86), so these are not best cases.
`cargo test -p surefoot-coordinator NAME -- --nocapture`, and for the last row with `TIMING` in the test set to etcd's defaults.

| Fault (`NAME`) | Runs | Least | Median | Most |
| --- | --- | --- | --- | --- |
| none, embedded (`embedded::keeps`) | 10 | 24 ms | 32 ms | 48 ms |
| none (`etcd::keeps`) | 10 | 33 ms | 59 ms | 83 ms |
| `a_frozen_follower` | 20 | 128 ms | 157 ms | 208 ms |
| `a_killed_leader` | 20 | 327 ms | 463 ms | 612 ms |
| `a_frozen_leader` | 20 | 427 ms | 488 ms | 703 ms |
| `a_killed_leader`, election timeout 1,000 ms, no pre-vote | 20 | 1,041 ms | 1,343 ms | 2,127 ms |

So etcd's default election timeout alone can break the limit, and `docs/operate/operations.md` asks for 300 ms. A member that answers clients but is cut off
from its peers should behave as a frozen one does; that case has no test of its own here.

**An etcd that forgets** could grant an epoch twice. Each snapshot is compared with what we knew before asking for it. If a version has gone
backwards, or a key is deleted, the server never writes again, and says so. [One that starts afterwards](../bugs/old-etcd.md) goes by what its disk has seen.

## Embedded, for one machine
A database file with a lock would be simplest, but tests freeze servers at any moment, and one frozen with the lock would stop the very failover that
it causes. So there is no lock. Requests are appended to one file with `O_APPEND`, a checksummed line each, and every process replays them to the same
result. A reader syncs the file before it acts, since the writer may have died before doing so. It looks every 10 ms.

Compacting only while no server runs would need a lock to know that, and would let the file grow for as long as the cluster is up. Instead a `seal`
line ends a log at 1 MiB, and whoever reads it creates the next generation from a snapshot, by a rename that fails if the name exists. A process that
slept could create an old generation again, after its removal; so the newest is never removed, and whoever opens one checks afterwards that it is the
newest. The test freezes and kills racing writers through these seals.

Its limits: it needs a local file system, and a line that rots on disk looks like a torn one. So [each is written twice](../bugs/rotten-line.md).
