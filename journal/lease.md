# A lease that does not need the coordinator

## The problem, and how we knew

Two servers of five were cut off together from the others and from etcd, and their loss was accepted. Both histories then went on, and each confirmed its own third command (5 runs of 5, against `34221ac`).
We had [written this down](waking-after-a-loss.md) as something that no design could prevent, since such servers cannot tell their case from an outage of etcd, through which they must play on.

They can tell. In an outage of etcd they still hear the other servers.

## Options

| Option | Stops an island of | Play stops if |
| --- | --- | --- |
| A lease from the coordinator alone | any size | etcd is away |
| Or else news from most members | a minority only. Two servers can accept a loss, so three of five go on | etcd is away, and half of all servers that ever started are gone |
| Or else news from every server | any size | etcd is away, and one server is down |
| **Or else news from all servers but one** | all but two, and a takeover needs two | etcd is away, and two servers are down |

The lease lasts 2 s. In ordinary play gossip renews it, so it costs the coordinator nothing. A worker that has lost two servers asks the coordinator after 1 s, offers its shards to others after 1.5 s,
and confirms nothing after 2 s. Gossip also carries the sum of each worker's eras, since an island may hear a server that does not hear it. A takeover without proof waits 3.2 s: the lease, and the time for which old gossip may be passed on.

## Which servers count

Members are never removed, so two retired servers must not count for ever. A heartbeat in etcd would tell the dead from the cut off, but would write millions of revisions a day.
The map already tells: a dead server leaves every replica set within seconds, and one that reaches the coordinator does not.

**Our wrong guess** was that this is enough. With few shards a live server may hold none, and the simulator's new fault `island` failed 24 of its first 86 seeds, the first that we read in that way. A server now also counts if it was
heard of just before the last renewal. 600 seeds on four, five and seven servers then passed.

**Our second wrong guess** was to excuse one silent server *and* forget those that were down. A sweep that mixed islands with crashes broke S1 in 9 of 3,000 seeds. In seed 114, server 1 crashes and
leaves every replica set. Then 2 and 3 are cut off. They no longer count 1, and excuse 0 as the one silent server, so their lease never ends. Server 1 comes back, and it and 0 take over.
The island fault alone never has a server down, which is why it passed.

| Option | Why not, or why |
| --- | --- |
| Count every member | Once two servers have been retired, every outage of etcd stops play |
| Excuse nobody | One crash during an outage of etcd stops the whole cluster |
| **All members but one, or else every server that counts** | Chosen. Each excuse is still there, but they no longer add up |

Only the last was built. The same mix then passed 6,000 seeds. The price is that a cluster with a dead or retired member stops if it loses etcd and one more server.

## What remains

An island can still play on in two cases, and only the operator can stop it. The simulator reports both as breaches of S1, and nothing excuses them.

- **It never knew one of the two servers that take over.** Seed 265 of `--story beyond --faults island,add,crash` (1 of 600) adds a server 46 ms before the cut. To the island, that is an outage of etcd with one server down.
- **It had already lost both, while it still reached etcd.** Seed 337 of `--story beyond --faults island,disaster,needless-loss,pause,coordinator-outage,lagging-watch,split,one-link,mute,deafen --store outages --offline-players 200`
  (1 of 1,000) splits four servers in half, and then cuts the half that holds every shard off from etcd. To the island, that is an outage of etcd with two servers retired.

No rule on the island can tell these apart, and those who take over cannot tell an island from a real loss. Counting every member, with a command that retires one, would close the second case.
Closing both needs either a lease from the coordinator alone, or a takeover that is refused in these cases until the operator says that the absent servers are stopped. None of these is built.

The lease also trusts clocks to run at nearly the same rate, and a machine whose clock stands still while it is suspended does not notice its absence.
