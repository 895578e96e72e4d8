# A lease that does not need the coordinator

## The problem, and how we knew

Two servers of five were cut off together from the others and from etcd, and their loss was accepted. Both histories then went on, and each confirmed its own third command (5 runs of 5, against `34221ac`).
We had [written this down](waking-after-a-loss.md) as something that no design could prevent, since such servers cannot tell their case from an outage of etcd, through which they must play on.

They can tell. In an outage of etcd they still hear the other servers.

## The first options

We first chose the last of these. [What we have now](#two-halves-of-one-quorum) is the second, with a takeover that makes up for its weakness.

| Option | Stops an island of | Play stops if |
| --- | --- | --- |
| A lease from the coordinator alone | any size | etcd is away |
| Or else news from most members | a minority only. Two servers can accept a loss, so three of five go on | etcd is away, and half of all servers that ever started are gone |
| Or else news from every server | any size | etcd is away, and one server is down |
| Or else news from all servers but one | all but two, and a takeover needs two | etcd is away, and two servers are down |

(Since [`stale-gossip`](../bugs/stale-gossip.md), the news that renews a lease is only an answer to the leader's own question. The rest of this page stands.)

The lease lasts 2 s. In ordinary play gossip renews it, so it costs the coordinator nothing. A worker that hears too few servers asks the coordinator after 1 s, offers its shards to others after 1.5 s,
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
| All members but one, or else every server that counts | Chosen then. Each excuse is still there, but they no longer add up |

Only the last was built. The same mix then passed 6,000 seeds. The price is that a cluster with a dead or retired member stops if it loses etcd and one more server.

## What that left

An island could still play on in two cases, which the simulator reported as breaches of S1.

- **It never knew one of the two servers that take over.** Seed 265 of `--story beyond --faults island,add,crash` (1 of 600) adds a server 46 ms before the cut. To the island, that is an outage of etcd with one server down.
- **It had already lost both, while it still reached etcd.** Seed 337 of `--story beyond --faults island,disaster,needless-loss,pause,coordinator-outage,lagging-watch,split,one-link,mute,deafen --store outages --offline-players 200`
  (1 of 1,000) splits four servers in half, and then cuts the half that holds every shard off from etcd. To the island, that is an outage of etcd with two servers retired.

No rule on the island can tell these apart. Our mistake was to look for the whole cure there, and to let any two servers take over.

## Two halves of one quorum

- **The lease** is renewed by news from a majority of the members that the leader knows. No server is excused or forgotten. Each worker gossips the size of that majority, and others pass it on even after it is down. (At first they did not, and a restarted server refused the loss of two servers of six.)
- **The takeover** begins its 3.2 s wait only once fewer servers than that are unaware of the new era. `accept-loss` writes the number into the placement, from the last that it heard of the old leader, or else assumes a majority of two.

**Why no island outlives this.** Members are never removed, so a leader's majority never shrinks, and the number written is at most its true one, whichever map it has.
When the wait begins, every set of that many servers includes one that knows of the era. A server never forgets an era, since it reads the map when it starts, and all its gossip says so.
News of it therefore stops the renewals instead of making one, and so does an answer from the coordinator. A leader that learns of the loss itself keeps, for that shard, only the lease that it had then. (Writing this argument showed that it used to get new ones. No seed had.)
The last renewal from older gossip has run out when the wait ends.

`accept-loss` refuses beforehand, and names the absent servers, if they are too many for the wait ever to begin. That is only a courtesy: servers may be cut off just after it has looked, so the takeover checks for itself.
`--absent-are-stopped` waives the count. The simulator's operator uses it only if the old leader has really stopped, and otherwise writes even where the command would refuse.

| Option | Why not, or why |
| --- | --- |
| All members but one, and a takeover by two that the leader knew | Two dead or retired servers of a hundred would make every outage of etcd stop play |
| Keep forgetting servers that hold no shard | Those who take over cannot know whom the island has forgotten |
| Check only in `accept-loss` | A cut just after the check leaves a majority unaware |
| **A majority, checked by the takeover** | Chosen, and the only one built. The lease has one rule where it had two |

Seeds 265 and 337 now pass, and are tests. So did 3,000 seeds of each of their mixes, and 750 of the mix of seed 114.

There are two prices. A server that is gone counts until an operator [retires it](../bugs/retired-members.md), which came later and extends this argument, or until [another replaces it](servers-in-service.md). And the loss of a majority needs the flag, even if the servers are truly dead.

## A worker that leads nothing

Such a worker renews its lease without evidence. We feared that news of its naming, if it came very late, would find it with 2 s that nothing backs. It does not.
The free renewals end when it becomes a candidate, and only then does it ask to be named. That write fails if a loss was accepted since the placement that it knows. So any loss that it does not know of
was accepted after the last free renewal, just as if the coordinator had made that one. A test now delays the news by 4 s, and a planted bug that lets candidates renew fails it.

## What remains

The operator's word is trusted in the flag, but no longer [in starting a server under an old ID](../bugs/reused-id.md). The lease also trusts clocks to run at nearly the same rate, unless an answer [waits for a renewal](../bugs/suspended-together.md).
