# Where a takeover's time goes

**The problem.** The kill of a server with 50,000 players paused them for a second, and once dropped 93,561 inputs. At the bundled load that admission allows, three kills of six broke T4. We also believed that the takeover kept twelve servers at 4,000 sessions a core, where they held 6,500 without one.

## The work

A build with stopwatches printed each worker's passes in steps of 50 ms. This is an heir of 3,600 bundled players that inherits 670, on AMD's family 25. It was 66% busy before.

| Work | For each inherited player | When |
| --- | --- | --- |
| Unpacking the deferred inputs | 9 µs | From 45 ms of silence |
| Replaying about 240 steps | 53 µs | Until 220 ms, if there is time |
| Becoming the leader, and telling the clients | About 1 µs | At 250 ms |
| Serving the inputs that the players have kept | 36 µs | All within a round trip of that |
| The repair's snapshots | Under 2% of the core | The next second |

Answering probes takes an heir of 4,167 players another 15% of its core, from 120 ms on. The replay is the game's own step, so only fewer steps would make it cheaper. **All that we changed is when the work is done.**

## Four causes

| Cause | How it showed | Change |
| --- | --- | --- |
| **The replay was held to three steps a microsecond,** and the worker slept between passes | An idle heir was 60% busy. It was still replaying when its first shards' players came back, and then yielded to them | A pass that has emptied its queue may make 4,000 steps, and the next follows at once |
| **The lab's generators collapsed.** A new owner made every lean player a real one, for about 100 steps. A client that is over 32 ticks behind also predicts again at every reply, so a late generator grew later | For a second the heirs were a third busy and got a sixth of the usual packets, while the generator's core was full, a third of it in the game's step | A lean player accepts a new owner's reply on the same evidence as the old one's |
| **A whole state went to each player** whose last replies the crash had lost. On memif that is ten buffers of a ring's 8,192 | Read from the code | A client that can predict those steps gets a digest |
| **All shards opened at once** | The heir's queue was not empty for 60 ms at 66% busy, and for 200 ms at 72% | Each shard waits for the time that the last one's players need of the heir's spare time, and 200 ms at most |

**The dropped inputs.** We had guessed at full rings. One generator with 6,000 or 8,000 players lost 57,857, 88,844 and 2,188,221 inputs in three runs of four, while the heirs had time to spare. In the one run that we took apart, 56,512 of the 57,857 were never made.
A client makes none while 235 are unconfirmed, or once fillers have overtaken it. We take that for the cause at full size too, where a generator has 4,545 players, but have not shown it there, and did not count what the rings dropped.
Since lean players stay lean, inputs were dropped only in two runs on a host that took a third of the cores' time. Their generators were late throughout.

## Each change by itself

`full-server` was cut to 14 s, with three servers of one worker on four cores of family 26. Other work ran on the machine's other cores.

| Players; generators | Build | Pause, ms |
| --- | --- | --- |
| 5,000; one | The old pace | 551 |
| | The replay in all spare time | 344, 319 |
| 6,000; one | The same | 893, and inputs dropped |
| 5,500; one | That, the digests and the lean players | 290 |
| 8,333; two. Each heir gets 4,167, as at full size | `588d2170` | 628, 618, 608 |
| | All four changes, with shards paced by the heir's busy time | 551, 529, 356 |
| The same, while other work took 12 to 25% of these cores | `588d2170` | 624, 787, 857 |
| | **All four, with shards paced by the heir's own players** | 481, 430, 534 |

That busy time included the replay, so an idle heir paced its shards for nobody's sake. It now goes by its own players' load. The last two pairs of rows ran in turn, and dropped no input.
While other work took 15 to 44% of the cores, most runs were late before their kills. The new build then paused for 454 to 1,997 ms in six runs, and the old one for 614 to 2,762 in three.

On 32 cores of family 25, these were single runs of `capacity.toml`. All had the digests and the lean players.

| Load | Design | Bystanders on time, % | Pause, ms |
| --- | --- | --- | --- |
| 32,400 bundled, on nine servers | The old pace | 99.83 | 316 |
| | The replay in spare time | 99.78 | 308 |
| | That, with a slower replay behind a queue, and 150 µs a player between shards | 99.99 | 381 |
| 47,520 on memif, on twelve with eight heirs | The old pace | 99.30, and T1 failed | 311 |
| | Spare time, and the same pacing | 99.69 | 403 |

The host kept that VM's cores waiting for a third of their time at first, and for a tenth in the last two rows. So its runs with six heirs, and both of `full-server`, failed before their kills, and say nothing. [Later runs at full size](what-ends-a-search.md) found the replay too long.

## Designs that lost

| Design | |
| --- | --- |
| A warm heir: the first follower replays each player once a second | The commit "Try a warm heir". It repeats every step of those players all the time, which took 1 to 2 ms in every 50 where the worker's own work took 10. At 47,520, bystanders were 72.6% on time, in one noisy run. It pays for a takeover's steps every 2.5 s, and a follower would run the game while its leader lives |
| Eight heirs | A setting. The busiest heir had 4,553 and 4,588 players, against 4,602 to 4,622 with six. That is 1%, where arithmetic gives 3.6% |
| Replaying a player at its first packet | Not built. All packets come within one round trip, so the same work would begin 200 ms later. A leader would also hold states that no follower has been asked about |
| A slower repair | Not built. It is already small |

## The wrong guess about capacity

With twelve servers on memif, an input cost a worker 1.8 µs. One with 4,000 players was 72% busy, and an heir with 4,600 was about 90% busy long after the takeover. So even a free takeover would leave about 4,500 a core. That run had a crowded host, but quiet ones [held no more](../../reports/memif.md).
The 6,500 were measured on four servers, where a worker has three peers and not eleven, and on another processor. **6,000 through a kill needs a cheaper input.**

Admission's reserve is unchanged. The work is no smaller, and one run at 66% busy, where it admits 61%, is too little to go by.
