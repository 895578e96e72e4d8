# 75,000 on one machine

Before a million is tried on 240 workers, one machine should carry nearly a worker's share on each of many: 75,000 bundled players for two minutes, through a kill, under T1 to T4. **It did in the first run, and [in no repeat](#repeats).**

## The run

A plain release build of `e5b83d8c`, on 32 virtual cores of AMD's family 26, over loopback. Admission and `gather_us` were the defaults. Other work, at a low priority, took 18% of the cores.

```sh
surefoot-lab trial scenarios/fleet-destroy.toml --sessions 75000 --servers 20 --generators 11 \
    --bundled --bundle-bytes 16000 --set node.mtu=60000 --lean 0.9
```

| | [The report](../../reports/seventy-five-thousand.json.gz) |
| --- | --- |
| On time; at the worst server | 99.957%; 99.667% |
| p50, p99, p99.9, worst | 3.5, 7.6, 13.6, 155 ms |
| The kill | 3,859 victims paused for 431 ms at most. Protected again after 880 ms. The others were 99.993% on time |
| Refused, dropped, unread, violations | None, in 993 million states |
| An input's cost | 1,205 ns in the servers, and 938 in the generators |

## Repeats

| Build | Machine | On time; at the worst server | Pause | Victims from 3 s on; bystanders | Verdict |
| --- | --- | --- | --- | --- | --- |
| `7c51bb81` | The same, with 18% for other work | 99.608%; 97.862% | 423 ms | 83.9%; 98.4% | **Failed** T1, T3 and T4 |
| `7c51bb81` | By mistake only 24 of its cores, so the eleven generators shared about four | None | | | Void |
| `03246ee4`, seed 10 | 32 idle cores of family 25 | 75.521%; 67.213% | 650 ms | 81.3%; 72.7% | **Failed** T1 to T4 |
| `03246ee4`, seed 20 | The same | 78.271%; 61.916% | 826 ms | 63.1%; 82.1% | **Failed** T1 to T4 |
| `1f51b8a9` plus `1526156d`, seed 1, with 17 servers and 14 generators | The same | 92.940%; 83.033%, of the 65,177 who got in | 527 ms | 95.6%; 80.3% | **Failed** T1 to T5 |

In the failed run of `7c51bb81`, 3 to 14% of inputs were late in each of five seconds after the kill, most of them by 30 to 50 ms, and the worst server's generator sent 3.6% of its inputs late. The machine also stood still for about 80 ms four times.
We have no profile of it. By reading, a thread that is 30 ms behind stays there: each player left its steady form at each turn and each reply, without having been fetched ahead, so being late made the thread dearer.
The kill's victims, who were not steady for 3 s, were enough to put it there. `c6d03dd5` sends the same datagrams at the same times, but more cheaply:

- A steady player sends a hung generator's packet itself, and takes a late reply that leaves nothing late unconfirmed.
- A victim is steady as soon as it plays again.

`03246ee4` has that change, but its runs cannot say whether it helps at a kill: they were late from the first timed second, a minute before it. They had `--coordinator embedded`. A third was planned, and left out for lack of time.
An input cost the generators 1,417 and 1,403 ns, which at 7.5 million a second is 10.6 and 10.5 of their 11 cores. They sent 57 and 53% of inputs late, and p99 was 56 ms in both. The servers took 1,577 and 1,559 ns, or 12 of their 20 cores.
All 75,000 got in, after 228 and 48 refusals, and nothing was wrong or lost.

We had kept the split of 20 and 11 from family 26, though it had already failed on family 25, below. With 17 and 14, we expected the generators to be about 75% busy, and the servers 70%.
That was wrong. An input then cost 1,843 and 1,816 ns, so 75,000 would need 27 of the 31 cores. Admission stopped at 3,830 a worker, and the generators still sent 19% of inputs late. Nothing was wrong or lost.
No split of such a machine will do.

## Every probe before it

These had `--lean 0.9`, and lasted from 12 to 24 s, but for the one of 48,000. [Lean players](lean-players.md) numbers the generator's designs. Up to the first row of family 26, everyone was admitted, and `gather_us` was 1,000.

| Family | Generator | Players | Servers, generators | On time | Bystanders of the kill | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | Design 1 | 75,000 | 14, 17; 16, 15; 18, 13 | 32%, 64%, 35% | | T1 and more |
| 25 | Design 1, for 128 s | 48,000 | 15, 16 | 98.9% | | T1, T3, T4 |
| 25 | Design 2 | 75,000 | 18, 13; 20, 11 | 65%, 63% | 54%, 63% | T1 to T4. The generators were full |
| 25 | Design 3, with no kill, and all joining in 2 s | 75,000 | 17, 14 | 99.1% | | T1 at the worst server, T5 |
| 26 | Design 3 | 75,000 | 19, 12 | 99.3% | 97.1% | T1 at the worst server, T4 |
| 26 | With [the heirs' replay spread](heirs.md) | 75,000 | 20, 11 | 99.5% | 97.5% | The same |
| 26 | The same, with `gather_us` 1,000 | 75,000 | 18, 13 | 99.7% | 98.6% | The same |
| 26 | With victims last | 56,250, on 24 cores | 15, 8 | 99.9% | over 99% | Nothing |
| 26 | The same, while other clusters ran on five servers' cores | 56,250 | 14, 9; 15, 8; 15, 8 | 94.5%, 98.5%, 98.1% | 86.0%, 95.7%, 94.8% | T1, T3 to T5, and once T2. Those five ejected themselves |

So it has not been shown on family 25, where both sides together need over three quarters of the machine.

## The generator was making bystanders late

We blamed the heirs, and they were part of it. But a generator's thread has one stretch of the shards, as a relay does, so one or two threads hold all of a kill's victims.
Each victim becomes a real client at the first reply from its new owner. We reckon that at fifty inputs' work, and it comes for thousands at one moment. Meanwhile the thread's other players waited.

Three changes followed. They were not tried singly.

- For 1.5 s after a fault, a thread gives its victims only 16 turns in each batch, after everyone else's. Real players share no processor, so this is nearer the truth. The wait counts against the victims' own pause.
- News of a route no longer makes a lean player real.
- A victim may be steady again after 3 s, where it had waited 13.

The servers gained a sixth heir, and other changes, between the last probe of 75,000 and the run.

At the end of a run, every player is also read through the API, just as the player store is taking all of them in. One read of 512 took over the lab's 1 s, and the lab then gave up the 36,000 behind it. A large read now has 6 s.
