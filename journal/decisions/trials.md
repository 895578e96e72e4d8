# What the full-size trials broke

The tests run each fault with 60 sessions. `cargo xtask trials` runs them with thousands; [reports/faults-and-abuse.md](../../reports/faults-and-abuse.md#faults) has all three rounds.
No safety promise broke. These did.

**A slow handshake cost inputs.** Time started at the login. On a lossy link the welcome can take half a second to arrive, and by then fillers had the
player's first ticks. Now a rested session's time starts with its first input, or after 2 s. A cheat gains nothing: a session at rest was standing still
already, and its credit is the same head start. It needed no new log entry, since the first step is the signal. `lossy` dropped 552 inputs among 2,475
sessions before, and 86 among 3,346 after.

**After a restart of the whole cluster, clients waited twice.** They hold 200 inputs, and the shard's clock did not run while it was down, so they must
wait for credit. A reply's spare credit covers only the inputs that fit in one packet, so the first wait was too short, and a second came after the 3 s that
recovery may take: `stop-all` dropped 14,519 healthy inputs. The client now waits for its whole backlog, at the first sign. That made it *worse*: 187,741.
The wait was added to a due time from before the outage, and was over before it began; the old delay of 16 replies had hidden that. Counted from the present: 0.

**Seats set too high: only half mended.** A worker stopped admitting when it had not emptied its queue for 250 ms. That never happened, because late clients send
fewer and fuller packets. It is why overload does not collapse, but everyone is then 50 ms late. The limit for T1 through a kill was 4,462.

| A worker is crowded when | Admitted | On time |
| --- | --- | --- |
| Its queue is never empty for 250 ms | all 6,600 | 90% |
| It is behind for 40% of the time | 6,546 of 8,924 | 59% |
| It is busy for 88% of the time, and behind | 7,816 of 8,924 | 41% |

We gave up the second, on paper: "behind" means 256 packets, which AF_XDP gathers at 60% load, so it would refuse players for whom there is room.
Busy time is the same on every path, but batches make each input cheaper as load grows, so it nears 100% slowly while the waiting grows fast.
A rule that keeps 20 ms has to refuse early, and cannot tell a slow moment of the machine from a full one. So `seats_per_worker` stays the operator's job.

**The generator can collapse: not mended.** In five trials with 2 or 4 generator threads, one or all fell behind, in the first seconds,
and stayed so for most of the run. Our guess is that a late thread earns its players fillers, each correction replays up to 200 steps, and that makes it later. A real
client has a core to itself. Three of the five had `saved = "disk"`, so the kernel's disk work may have landed on that core. With 8 or more threads it never happened.
Those runs count as failures; `generator_late_share` tells them apart.

**Left as it is.** Three kills leave three servers with 1,000 sessions each, and they miss 20 ms. They lose nothing, and nobody is evicted to make room.
