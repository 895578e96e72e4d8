# What a kill costs its heirs

**The problem.** [Catching up in spare time](passes.md#an-heirs-spare-time) kept an heir's own players on time. But the pause at capacity grew from about 300 ms to between 396 and 773.

## The debt

An heir of 940 bundled players owes 235,000 steps of the old leader's log, which is about 40 ms of its core. The players then bring 25 steps each, which is a tenth as many.
What it has to spare is what it keeps for those players: a fifth of its core, or 35 ms in the 175 ms before it is sure of the death. So at capacity the debt just fits, if it is paid evenly and none of that time is wasted.

`f130a716` paid at 3 steps a µs, which is over twice the spare time, and then waited. The spare-time rule granted 1,500 steps a pass. Near the limit a pass takes 3 ms, so that was a third of the spare time, and nothing at all behind a queue.

## Ways to pace it

One build had a switch for each (the commit "Try ways to pace a takeover"). `capacity.toml` was cut to 10 s, with 22,500 bundled sessions on six servers and `--lean 0.8`.
Two trials ran at a time, in shuffled order, on a 32-core EPYC VM that was also compiling at a low priority.

| Replay | From, ms | The players' own backlog | Bystanders on time, % | Pause, ms | Held |
| --- | --- | --- | --- | --- | --- |
| In spare time | 80 | In spare time | 99.72, 99.56, 99.86 | 421, 567, 403 | 3 |
| 3 steps a µs, about as `f130a716` | 80 | At once | 99.14, 96.63, 97.82 | 326, 318, 327 | 0 |
| 2 | 45 | At once | 98.51, 98.78, 99.15 | 316, 318, 333 | 1 |
| 2 | 45 | From the same budget | 98.18, 98.81, 99.53 | 311, 320, 326 | 1 |
| 2 | 45 | The same, each step counted thrice | 98.69, 99.40, 99.78 | 333, 321, 380 | 2 |
| **1.3** | 45 | **At once** | 99.45, 99.46, 99.81 | 322, 325, 320 | 3 |

**We had blamed the wrong debt.** Holding back the players' backlog gains nothing that we can see. It was the pace of the replay that made the bystanders late.

1.3 steps a µs is just this debt divided by this time, and would be wrong for any other load or game. So the rule has no rate. After a share of the time that it takes to suspect a leader, its successor has replayed that share of each shard's sessions.
The old limit of 3 steps a µs stays, for a debt that cannot fit. `serve/catch_up.rs`, its counter and three constants are deleted.
