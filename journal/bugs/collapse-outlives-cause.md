# `collapse-outlives-cause`

Partly mended. After a severe shortage of network, on links with little to spare, a game with large inputs may need over 5 s to be protected again, or to have all of its inputs applied. With clients of `9f52cbd2`, play may still not recover.

A tester, a model, found it with real processes. It takes one short shortage of network, on links with little to spare.

## How it showed

Three servers with 3,000 players could each receive 80% of their usual bytes. That fell to 25% for 6 s, and went back to 80%. From 8 to 19 s later, 1% of inputs were applied, and in one run 93 of 96 shards were unserved. Play came back only when the limit was lifted. That was 2 runs of 2. At a steady 80%, every input was applied, in 2 of 2.

| Variation | Inputs applied |
| --- | --- |
| `SHARE=1.1`, so that no shortage is left (2,700 and 3,000 players) | 6% in 2 runs of 2, and rising slowly: 19% after 19 s |
| `QUEUE_MS=30` | 11%, in one run |
| `ADMIT=measured PLAYERS=1500` | 15%, in one run |
| `PLAYERS=600` | 16% in one run, and all in the other |
| `surefoot-lab trial`, 80% and a `client_outage` of 3 or 6 s, 600 to 750 players | About 5% for 24 s in one run of three. The other two recovered, but dropped inputs |

## The promise

"With 75% of what it needs, on some servers or all, no session pauses for over 2 s" and "With less than 75%, it stays safe, and recovers by itself within 5 s" (docs/concepts/promises.md, T6). "A slow system does less work, never more" (docs/internals/overload.md).

## Cause

The cause is a loop of feedback. The tester read this much from the counters.

- The log backs off at each loss (`Progress::note_acked`, node/src/replica/progress.rs). Commits stall, and leaders drop inputs as `uncommitted`: 8,600 a second on one server.
- Clients then hear nothing, and send more. They probe every replica with their oldest inputs each 100 to 150 ms for ever (`PROBE_EVERY`, client/src/connection.rs). They repeat Joins each 120 to 180 ms, since `resumes.is_some()` never lets them slow down (`Login::poll_transmit`, client/src/login.rs). They sent 20.2 MB/s, against 17.7 in ordinary play and 11.6 in the control. The links took 22.4.
- Followers carry those packets over the same full links, whatever their level (`Carried::carry`, `leader_within_reach`, node/src/carrier.rs): 7,800 a second on one server.

So only the log yields, and it is the only traffic that could end the silence.

Traces showed two more parts of the loop.

- A silent client that had not been told to slow down, or had a new connection, sent all of its 235 inputs in each packet.
- A leader took probes for a sign of a cut, and invited those clients to followers. With 200 players, one server changed 135 addresses a second, and carried 1,038 packets. Their replies then crossed the servers' links too.

## First fix: silence adds no traffic

Four rules were built together, and left the log's pacing as it was. They ended the collapse in three real cases of four, which shows that the other traffic is the cause.

- A client that has been slowed down probes later, and less often.
- Once an input has waited for 2 s, a silent client sends only that one, five times a second.
- A login that has found its leader asks twice a second after its first 3 s.
- A leader offers a carrier only after ten times the queue to that follower, or a second. Its own stalls do not count.

They are in the code now. At first, seed 21 of `a_cluster_behind_policers_slows_down_and_moves_no_shard` moved a shard with them. That was [a verdict that lapsed](shortage-without-queue.md#fix).

Three real servers and their players shared four cores. Each cell is one run, on links at 80%, and has the inputs applied from 8 s after the trigger.

| Players | Trigger | Before | After | Applied in the first seconds, after |
| --- | --- | --- | --- | --- |
| 600 | 10% for 6 s | 23% | All | 30, 69, 114% |
| 600 | The players' packets are lost for 3 s | 29% | All | 29, 27, 45, 77, 113% |
| 1,900 | 15% for 6 s | 17% | All | 15, 32, 78, 87, 95, 107% |
| 3,000 | 25% for 6 s | 0% | 23% | |

The first two rows ran before probes were slowed. In the last, the cores were far too few: even before the trigger only 80% were applied.

| The simulator, with 2 to 40% of the links and then 80% or 110% | Fix switched off | On |
| --- | --- | --- |
| Skyreach, seeds that failed | 1 of 12, for late protection | 0 of 12 |
| The game `heavy` | 4 of 4 | 3 of 8 |

Slower probes for every silent client were built and undone. A leader offered a carrier only while complaints came within 200 ms of each other, which also caused [`queue-delays-carrier`](queue-delays-carrier.md).

## Second fix: the log does not yield

With [priority for the log](../decisions/log-priority.md), 36 of the first 40 seeds of `heavy` recover in time, where 5 of 12 did.
With its first build, the script was right with 600 players, in one run each at 80%, at 110% and with clients of `9f52cbd2`.

## Third fix: falling behind is cheap, and time slows

Small inputs collapsed too, because fillers and whole states crowded the log out. [Slowed time](../decisions/slowed-time.md) has the changes, and what each gained.
After a dip, 3,000 players of Skyreach on real servers had all of their inputs applied again within 4 s. With `heavy`, some seeds still recover too slowly: they apply 79% to 92% of their inputs, or are protected again too late.

## What is left

- With [the hush](../decisions/hush.md), one of the first 48 seeds of `heavy` still fails: it applies 92% of its inputs.
- With the second fix, three of those 40 seeds were not protected again within 10 s of the shortage's start, and one applied only 79% of its inputs 5 s after its end.
- The script has not run on the final build, nor on any with 3,000 players and enough cores.
- Clients of `9f52cbd2` send as much as they did.

## Test

The simulator's `play_recovers_from_a_deep_shortage_on_links_with_little_to_spare` passes with Skyreach. The same for `heavy`, in `games/heavy/bin/tests/known_issues.rs`, is expected to fail.

[Its script](../../testing/reproductions/collapse-outlives-cause.py) is expected to fail. It shows only in some runs.
