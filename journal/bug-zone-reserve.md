# `zone-reserve`: a full cluster can be late after a zone's loss

**Open.** No state was wrong or lost, and nobody paused for 2 s. It has no test that is expected to fail, since it has shown only in [timed trials](../reports/zones.md).

Admission leaves the survivors of a zone's loss 85% busy, by each worker's own estimate. They stay so until the zone is back, so a small error in the estimate makes them late.

| Case | What happened |
| --- | --- |
| Six servers on three cores, bundled, offered 40,000 | They admitted 24,990, and 95% of inputs were on time. After the loss they were 93 to 100% busy, and 27% were on time. The machine had other work too |
| The same with a core each | They were 69 to 87% busy after the loss, and 99% were on time. They let in a tenth more |
| Nine servers with a core each, direct | After a cut zone's return, the players rose from 4,200 to 5,900, and after a deaf one's from 4,500 to 5,900. They were on time. A second loss was not tried, and would probably be late |

None is traced. We suppose that where two workers share a core, each one's busy time grows faster than its players. In the last case, a worker that has been busier has batched better, and rates itself higher.

To lower the 85% for zones is the plain cure. But with direct players much of a worker's busy time is fixed, so the same estimate would then admit far too few. The estimate needs a fixed and a marginal cost first.
