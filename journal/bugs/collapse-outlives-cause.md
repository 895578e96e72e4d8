# `collapse-outlives-cause`

Open. After 6 s of a severe shortage of network, on links with little to spare, only 1 to 15% of inputs are applied, even once the links suffice.

A tester, a model, found it with real processes. It takes one short shortage of network, on links with little to spare.

## How it shows

Three servers with 3,000 players could each receive 80% of their usual bytes. That fell to 25% for 6 s, and went back to 80%. From 8 to 19 s later, 1% of inputs were applied, and in one run 93 of 96 shards were unserved. Play came back only when the limit was lifted. That was 2 runs of 2. At a steady 80%, every input was applied, in 2 of 2.

| Variation | Inputs applied |
| --- | --- |
| `SHARE=1.1`, so that no shortage is left (2,700 and 3,000 players) | 6% in 2 runs of 2, and rising slowly: 19% after 19 s |
| `QUEUE_MS=30` | 11%, in one run |
| `ADMIT=measured PLAYERS=1500` | 15%, in one run |
| `PLAYERS=600` | 16% in one run, and all in the other |
| `surefoot-lab trial`, 80% and a `client_outage` of 3 or 6 s, 600 to 750 players | About 5% for 24 s in one run of three. The other two recovered, but dropped inputs |

## The promise

"With 75% of what it needs, on some servers or all, no session pauses for over 2 s" and "With less than 75%, it stays safe, and recovers by itself within 5 s" (docs/promises.md, T6). "A slow system does less work, never more" (docs/overload.md).

## Cause

The cause is a loop of feedback. This is what the counters show; no patched build has tested it.

- The log backs off at each loss (`Progress::note_acked`, node/src/replica/progress.rs). Commits stall, and leaders drop inputs as `uncommitted`: 8,600 a second on one server.
- Clients then hear nothing, and send more. They probe every replica with their oldest inputs each 100 to 150 ms for ever (`PROBE_EVERY`, client/src/connection.rs). They repeat Joins each 120 to 180 ms, since `resumes.is_some()` never lets them slow down (`Login::poll_transmit`, client/src/login.rs). They sent 20.2 MB/s, against 17.7 in ordinary play and 11.6 in the control. The links took 22.4.
- Followers carry those packets over the same full links, whatever their level (`Carried::carry`, `leader_within_reach`, node/src/carrier.rs): 7,800 a second on one server.

So only the log yields, and it is the only traffic that could end the silence.

## Proposed cure

A cure makes a silent client's bytes fall below a slowed client's, and lets a follower carry nothing while its link to the leader has a standing queue. It must also hold with `SHARE=1.1`, and within T6's 5 s, though the script allows 8.

## Test

[Its script](../../testing/reproductions/load/collapse-outlives-cause.py) is expected to fail. It shows only in some runs.
