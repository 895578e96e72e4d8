# 200,000 players, with servers to spare

## The questions

[The last fleet](where-the-time-goes.md) was 95.2% on time, with a median of 8.5 ms. Since then workers wake for their peers, packets are smaller, and a late machine loses its players. Each was measured on one machine, which has no tunnel and no bad hosts.

1. Where a datagram is dear, does waking more often gain time or lose it? Does placement settle, on machines that are really bad? Seven servers at the full run's load for each can answer that.
2. With 26 servers, PostgreSQL and a machine destroyed, how far are 200,000 players from the floor, and which causes are left? That takes 53 machines.

3. After those runs, placement was made to move less in a noisy fleet. Does the storm end? That takes the 53 again.

Both sizes are in `plans/fifth.toml`.

**The mission is not met, and on this fleet we came no closer.** 200,000 players were 80.5% on time, where the floor had 98.6%. We are late 14 times as often as the floor, and the median is 2.6 times its own. No state was wrong, and every session was read back, in all five runs.

All machines were shared VMs of 6 cores, of which 4 were online and polled. Their network is a tunnel on their own cores, with an MTU of 60,000, and their speeds differ by up to a factor of 2. The first two fleets together took 93 core-hours.

## Seven servers

One run of `52066b37`, on AMD family 26, with 54,000 players and a server killed. We gave the machines back before we saw that the report had not been copied, so only these figures of its summary are left.

| | On time | At the worst server | p50 | p99 | The kill's pause | Refused | Moves, of 105 shards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Surefoot | 99.49% | 99.00% | 6.75 ms | 16.6 ms | 347 ms | 0 | 87 by balance, 46 by ejection |
| The floor | 99.85% | 99.73% | | | | | |

It failed only T3: the kill's victims were 97.6% on time from 3 s on. We took so many moves for harmless, which was a wrong guess.

## Twenty-six servers

Three runs of `ff4fb5b0`, within 14 minutes, on AMD family 25. That is the slower and noisier kind, on which `5205a21d` had 74.6%. The last fleet's 95.2% was on family 26, so it is no baseline for these. [The reports](../../reports/fleet-with-spares) are whole.
Only the first run has the default settings, a machine really destroyed, and a floor. The others have `node.balances_players = false` and a server killed, and the third has the old naps too. Each is one run, and the hosts changed between them.

| | 1: as it was | 2: no moves | 3: no moves, old naps | The floor |
| --- | --- | --- | --- | --- |
| On time | **80.5%** | 89.6% | 82.0% | 98.6% |
| Of punctual inputs; how many those were | 88.7%; 65%, too few to count | 93.1%; 87% | 84.9%; 86% | 98.9%; 94% |
| The best server; half; 90%; the last | 93; 80; 53; 41% | 99.9; 96; 63; 49% | 99; 90; 48; 12% | the last, 86% |
| The typical input; the slowest 1% | 12.7; 67 ms | 9.2; 81 ms | 10.7; 121 ms | 4.9; 24 ms |
| Logins: half; 90%; the last | 11; 22; 44 s | 11; 19; 30 s | 11; 19; 47 s | 10; 18; 20 s, by the ramp |
| Logins refused at first | 22,268 | 10,635 | 9,403 | |
| The fault's pause | 373 ms | 493 ms | 748 ms | |
| Inputs dropped | 0 | **13.8 million** | 0 | |
| Moves, of 468 shards | **1,014 by balance, 560 by ejection** | none | none | |
| The median worker: computing; kernel; waiting for a core; asleep | 31; 10; 23; 37% | 29; 8; 13; 49% | 30; 8; 13; 49% | |
| Late by: network; generator; follower; behind; client; stalled | 36; 26; 12; 8; 7; 10% | 43; 26; 17; 6; 6; 3% | 40; 22; 21; 6; 8; 3% | |

| The median of each stage, ms | 1 | 2 | 3 |
| --- | --- | --- | --- |
| The generator's wait, sending and reading | 1.48 | 1.33 | 1.48 |
| The owner's socket, pass, ack and release | 2.26 | 1.61 | 1.74 |
| The follower | 3.46 | 2.64 | 3.02 |
| The network | 3.49 | 2.73 | 3.16 |

An input took 25 bytes up, 16 down and 17 to its followers.

## What follows

1. **Placement stormed.** Each shard moved three times. It did empty the worst servers, but the best ones fell from 99% to 93%, and workers waited nearly twice as long for a core.
   Our reading is that moves scatter a shard's players, which are dealt to generators by shard, so that every machine sends more and smaller datagrams. Datagrams were not counted by path.
2. **The shares on time cannot rank these runs.** Two runs without moves differ by 8 points. The median and the wait for a core say more.
3. **The naps made little difference here,** as their rule intends where cores are contended. The owner's own stages differ by 0.13 ms.
4. **Generators now make a quarter of the lateness.** They sent 7 to 12% of inputs over 2 ms late, and took more CPU than the servers. Ten thousand players are too many for three such cores.
5. **Admission still refuses** at workers that later carry everybody.
6. **In run 2, about 3,300 players had almost no input applied for 46 s,** and some paused for 43 s. That is one generator thread's share, and all were on one server, which was fit, gave them 11 million fillers and took 12,000 more logins. They recovered by themselves.
   A thread that falls behind may collapse, or one flow through the tunnel may have failed, or the client may not recover. **It is not traced.**

## Again, with fewer moves

One run on a new fleet of family 25, with the defaults and a machine destroyed. The servers were `8394d9ea`, and the lab was as before. It took 39 core-hours. No state was wrong, and every session was read back.
**It was 74.1% on time, and the floor 96.7%.** So we were late 8 times as often as the floor, and the median was 2.2 times its own. These hosts were worse still, and only 51% of inputs were punctual, so the run does not count.

| | Run 4 | Its floor |
| --- | --- | --- |
| The best server; half; 90%; the last | 89; 75; 57; 48% | the last, 75% |
| The typical input; the slowest 1% | 14.0; 71 ms | 6.3; 37 ms |
| Logins: half; 90%; the last | 11; 23; 70 s, with 28,991 refused at first | |
| Moves, of 468 shards | 429 by balance, 239 by ejection | |
| The median worker: computing; kernel; waiting for a core; asleep | 31; 9; 19; 41% | |
| Late by: network; generator; follower; behind; client; stalled | 34; 36; 11; 3; 10; 4% | |
| The longest pause; inputs dropped | **10.3 s; 2.7 million** | |

1. **The moves fell by 58%, but the storm has not ended.** Nothing on a fleet shows yet that placement by lateness gains anything.
2. **The long pause is a generator's.** For 10 s, about 333,000 inputs a second were not applied, which is again exactly one thread's. This time its players were on six servers, and it began 4 s before the machine was destroyed.
   So a thread that falls behind seems to collapse. We have not reproduced that, and do not know whether the lab or the client library is at fault. It hides the destruction's own pause.
3. **The generators must be mended first.** They sent 21% of inputs late, and the worst one 82%, with little time stolen. Until they are cheaper, or there are more of them, such a fleet measures the lab.
