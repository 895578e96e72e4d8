# Four replicas, saved on three

## The problem

With two followers an entry is committed on the leader and either follower, so a takeover needs both. If the leader and one follower crash together, the shard stalls until an operator accepts a loss.
On nine real servers that left 6 to 8% of the players waiting. Among 30 servers, 90 of the 435 pairs share a shard in that way.

## Options

| Option | Replication's bytes for an input | Late, if each follower is 1% late | Verdict |
| --- | --- | --- | --- |
| Three replicas, saved on two | 29 | 0.01% | Stalls |
| Three, saved on all | 29 | 2% | Safe, but one slow follower breaks T1 and T4 |
| **Four, saved on three** | 44 | 0.03% | Chosen |
| A fourth that keeps only the log | nearly 44 | 0.03% | Followers already defer their steps, so it saves little |

Those figures are arithmetic. The acks needed follow from the number of voters, so a stored placement keeps its meaning: none had three voters.

## Stragglers

A prototype changed only the quorums, and failed 2 of 100 seeds with double crashes. A candidate waited 4 ms for its slower followers, and then had itself named with those that were ready.
For a few milliseconds after a handover, the set had two voters, and survived one crash.

| Cure | What it does |
| --- | --- |
| Wait 160 ms for stragglers | The prototype passed 200 seeds. But a follower that is slower still opens the same hole, and players wait meanwhile |
| Wait until each is ready or suspected | Closes the hole. A handover's players then wait for the slowest follower, and for a whole snapshot if that one was being skipped. Not built |
| **Name the straggler before it has the epoch** | Chosen. The candidate needs only a commit's quorum of the new set, as every later entry does |

Naming a straggler is not enough by itself. A takeover took any replica without the set's epoch for a stranger's, so the straggler would have counted as a third crash.
Its answer is proof if it comes from the very process that was named, and that process has dropped no replica of the epoch: it has then acked nothing, so no commit rests on it.
A later process gets no such credit, since it may have an old disk. An answer to a fence now carries the epoch of the last replica that was dropped.

A candidate names stragglers only where the set would survive fewer crashes without them. So with one or two followers nothing changes.

## Zones

The fourth replica goes into the leader's zone, and votes: two acks of three still include another zone's. [The first estimate](quorum.md#four-replicas-saved-on-three) had it in a follower's zone, and so was wrong that a zone's loss would pause two thirds of the players.

Two followers in the leader's zone must both be learners, which leaves one voter. A handover can move the leader into any follower's zone. So no zone gets a third replica of four while there is a choice, and a change of followers drops such a one first.

## What we had not foreseen

- **A route with four IPv6 addresses is larger than the probe that asks for it,** so a follower would have sent a stranger more bytes than it got (S8). A relay's answer of 16 routes would have outgrown its bundle too. A route therefore lists the leader and two followers, of which two crashes leave one. No client's packet changes.
- **Two candidates can crash in turn.** A claim that has displaced another stood until gossip called its maker down, which takes 1.2 s. When a handover's heir crashed, and then the follower that displaced it, players paused for 2,083 ms, in one seed of 1,200. That rule only stops two replicas with a bad link from duelling. With three voters the pre-vote already asks a third party, so it now decides.
- **A candidate from outside the set** has four members to choose from. It took the first three, of which two were dead, and waited 220 ms to suspect them. It now takes those that are ready first.

## The model

`testing/model` was changed first, and has three voters, a fifth server and stragglers. A new property asks that any two crashes leave a proof, counting the restarts so far.
It finds a counterexample to each of six flaws: one ack of three commits; one voter of three is proof; a set is named before a quorum of it has the epoch; a set shrinks for a straggler; a straggler's answer is no proof; a restarted server passes for a straggler.

| Servers | Followers | Claims | Appends | Changes | Restarts | States | Where |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | three | 2 | 0 | 0 | 1 | 2,087,403 | tests |
| 5 | three | 1 | 1 | 1 | 1 | 2,374,024 | tests |
| 4 | three | 2 | 1 | 0 | 1 | 27,755,825 | `explore`, 83 s on 4 cores |
| 4 | one to three | 2 | 1 | 1 | 0 | 5,969,962 | `explore`, 21 s |
| 5 | three, in zones | 2 | 0 | 1 | 0 | 1,165,159 | `explore`, 3 s |
| 4 | three, with `resume` | 1 | 1 | 1 | 2 | 6,055,831 | `explore`, 13 s |

It has no set with two learners, and no process that drops a replica.

## The simulator

At `d8a899be`, `--story within --faults two-crashes --seeds 100000..120000` struck 49,479 times, and 37,015 of those crashed both servers at the same moment. No seed lost a state or stalled a shard, and the longest pause was 1,134 ms.

**One seed of the 20,000 failed.** In 102240 a command for an offline player was refused 2,045 ms after the store had come back, where S11's judge allows 2,000. Its leader crashed just after that return, and every shard had a leader again within 430 ms.
Two repeats were then answered `NotLeader`, as happens when the simulated backend misdirects them on purpose, and the last took as long as one of the store's random timeouts. So the judge seems to count the harness's own delays. That is read from the trace and not proven, and the judge is unchanged.

Each of three planted bugs is caught within 330 seeds: one ack of three commits, a set shrinks for a straggler, and a straggler's answer is no proof.

## What it costs, and the default

The plan was to make three followers the default from nine servers up, unless that cost over 15% of capacity. [It costs more](../../reports/three-followers.md), so **the default stays two.**

| Medians of three runs, nine servers | Direct | Bundled |
| --- | --- | --- |
| CPU for an input | +3%, within the noise | +3%, at the edge of the noise |
| Median reply | +0.1 ms | +0.2 ms |
| Bytes to followers | +42% | +47% |
| **Players admitted** | **-23%** | **-34%** |

We had guessed 6%, by counting only the follower's CPU. Nearly all of the cost is the reserve. A worker's heirs are its six neighbours. After one crash each carries 7/6 of its load, and after two that are neighbours, 7/5. That alone admits 17% fewer.
Bundled inputs are so cheap that the work of the takeover sets the limit, and the share that is taken over at once grows from 1/6 to 2/5.

A smaller reserve would not hold: at the bundled load that is admitted, two runs of three already missed T4, by a point at most. More neighbours would spread two crashes more thinly, at the price of emptier datagrams. That was not tried.
Three zones already keep room for a third of the servers, so there three followers should cost little more than their CPU.

## What is left

- **A straggler that restarts before it has the epoch counts as a crash,** even with a sealed disk, and `resume` refuses it too. The simulator met that in 2 of 500 seeds with three servers out at once, where its operator wrongly chose `resume`. To trust such a disk would also trust one from another copy of the site.
- **Only the preferred successor makes its deferred steps early.** If it dies with its leader, the next waits 120 ms for its turn and then makes them all.
- **With four servers and one link cut for good,** the two at its ends can have only two followers. The status says `follower_missing`, though no copy would mend it.
