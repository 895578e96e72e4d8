# How often to log a state

**The problem.** Followers do not step. They keep a session's inputs until the leader logs its whole state, and a takeover steps the inputs since. States
logged often cost bytes all the time; states logged seldom make a takeover long. The limits were 14 bytes of replication an input, and a pause under
500 ms with 4,000 sessions in a shard.

**The arithmetic.** A packed state has 821 bytes, and [the rest of the log](smaller-log.md) about 10 for an input, to both followers. A successor starts to
step once its leader has been silent for 80 ms, at 3,000 steps a millisecond, and may claim the shard at 250 ms.

| Ticks between states | Their bytes an input, to both followers | Steps for 4,000 sessions | Ready after | For 6,000 |
| --- | --- | --- | --- | --- |
| 200, unpacked, as at `087c4b6` | 12 | 400,000 | 210 ms | 280 ms |
| 200 | 8.2 | 400,000 | 210 ms | 280 ms |
| **500** | **3.3** | 1,000,000 | 410 ms | 580 ms |
| 1,000 | 1.6 | 2,000,000 | 750 ms | 1,080 ms |
| 2,000 | 0.8 | 4,000,000 | 1,410 ms | 2,080 ms |
| Never: followers step every input | 0 | 0 | at once | at once |

Only the interval of 500 and the last row were run with this log; the other rows are computed. 500 is about the only interval within both limits.
A game whose inputs are large beside its state logs states more often, down to every 100 ticks, since they then add little and the kept inputs take memory.
So does [one whose steps are costly](../bugs/costly-step.md).

**Followers that step** were `node.follow = "replay"`, and were last built at `7d52e1a`, where they stepped a few ticks of one session at a time.
They save 3.3 of about 80 bytes on the network, and pay two more steps, about 280 ns, of a server's budget of 500. If only the preferred successor
stepped, the other would still need the states. The setting has gone. In one run of each, stepping took replication from 16.3 bytes to 13.1, and the CPU for an input up by 270 ns.

**Pacing by the clock.** A pass used to make 4,000 of these steps, or 500 with a backlog. That was slowest just when it mattered: an overloaded worker's
passes are long, so it made about 100 a millisecond, and would now need ten seconds. It now makes 3,000 for each millisecond since the last pass, and half
as many with a backlog. That is about what those players will cost once they are its own. A successor in a planned move gets 500 ms to be ready, not 200.

## Measured

Bundled, on four servers, through a kill, with 4,000 sessions in the shard. The host was shared and overloaded: an input cost 2.5 µs or more.

| The successor | Result |
| --- | --- |
| Leads nobody else (a cluster of one shard), two runs | It led 172 and 175 ms after suspecting its leader, so about 425 ms after the kill, as computed. But many players then got nothing applied for 4.3 and 5.4 s. We have not found out why |
| The same, one run, with this log but before the short headers and the staged path | The worst pause was 961 ms |
| Leads 4,000 of its own, two runs | The worst pauses were 801 and 659 ms. Of its own players' inputs, 29% and 97% were on time, so T4 failed |

**So both limits were missed here.** They should be tried again on a quiet machine:
`trial scenarios/kill.toml --bundled --servers 4 --sessions 8000 --shards 2`. If they fail there, 400 ticks cost 0.8 bytes more and save a fifth of the steps.
