# Each server's share of inputs on time

## The problem

A server that was stopped for 5 to 50 ms twice a second kept 97% of its players' inputs on time, and its dashboard stayed green. Our only measure, the reply's hold, began when an input was read,
so it missed the socket's queue and the link, which is where a stall shows. On a fleet, a fifth of the servers made most of the lateness, and some of those showed no stolen time at all.
Placement cannot move players off a bad machine until the cluster knows which it is.

## Options

| Source of an input's age | For | Against |
| --- | --- | --- |
| The client says when it sent, or what it measured | It is what T1 means | A poor connection or a liar condemns a server. It costs bytes in every packet |
| The kernel's receive timestamp | Exact for the socket's queue. The lab's trace uses it | AF_XDP and memif have none. It misses the link, and costs every datagram |
| The least round trip to the peers | Already measured | An echo names only the newest datagram, so a link that holds packets and lets them go in a burst shows a short round trip |
| **When the queue was last empty, and an even rate of arrival** | The same on every path, with no work for each input and no byte. The simulator runs it | An estimate. It assumes that inputs come evenly |

Only the last was built. For the link it adds one rule: while the log has gone out and no server at all has echoed it, an empty queue proves nothing, so the time of arrival stays where it was.

An input is judged 20 ms after it was read, whether or not its reply has left. So a leader whose commits have stopped is late at once, and not when they resume.

## How close it is

In the node's tests, 40 players are on one leader of four servers, with passes of 1 ms. Each fault lasts 5 to 50 ms, twice a second. The figures are the shares of inputs that were late.

| Fault | The players saw | The leader says | Cause that it names |
| --- | --- | --- | --- |
| The leader is stopped | 2.84% | 2.76% | stalled |
| Its link holds everything | 2.84% | 2.76% | link |
| Only what comes in | 2.84% | 2.76% | link |
| Only what goes out | 2.50% | 2.48% | link |
| It reads three inputs of four, for 150 ms in each second | 13.1% | 12.6% | behind |
| Its own syncs take 30 ms | 8.1% | 7.8% | disk |
| Both followers' do | 8.6% | 8.2% | followers |
| One follower is stopped | 0 | 0 | none |
| All players hold their inputs back | over 1% | 0 | none |

On real processes, four servers shared two cores, with 1,200 bundled players, and one was stopped in the same way. In two runs the lab found 2.45% and 2.39% of its inputs late, and the server said 1.94% and 2.20%, all `stalled`.
The lab's figure includes its own generator, which in the first run made 0.1% late at every server. With no fault, both said 0. In Chromium, the dashboard named the server 0.9 s after its first stall, in one run.

## Wrong guesses

- **A worker that is behind only queues.** It also answers just every second input. Without that, the standing queue's figure was 10.3% where the players saw 13.1%.
- **Silence from all peers means the link.** With `saved = "disk"`, followers are silent until their syncs end, and the link was blamed for their disks. Their silence now counts only if the players are silent too.
- **Inputs always come evenly.** The first test's players had all logged in within one tick. A hold that began between their bursts found nothing unanswered, and the leader said 0.02% where they saw 2.3%.
  The test now spreads them. The limit stands: a link's hold is seen only if some of the log is in flight, which we estimate to take twenty players out of phase.

## Not built

Relays see the whole path to a server, and could tell it of a link that only players use. [Placement](bad-machines.md) has since been given that, and acts on it. The share that operators see still leaves it out.

## A failover's pause

The dashboard showed the time from the claim to the new leader, which leaves out the 220 ms of suspicion. The heir now notes when it last heard the old leader, and gossips the pause for five seconds.
