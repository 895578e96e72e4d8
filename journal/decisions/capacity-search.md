# A search to trust

**The problem.** `capacity` bisected, so one failed probe capped it for good. On one idle VM its first probe, of 18,000 bundled sessions, failed in all of six searches,
and 17,437 then held with a p99 of 6.5 ms. Three searches of one build gave 2,718, 2,718 and 1,410 a core. Gains of a tenth could not be seen through that.

| Option | |
| --- | --- |
| Bisect, with the best of three at each load | Five loads make 10 to 15 probes, and two bad ones in a row still cap it. Not built |
| Fit a curve to probes on a fixed grid | Most probes fall far from the limit, where they say nothing. Not built |
| **A staircase, with the answer fitted to all its probes** | Chosen. It is how a threshold is found from noisy answers elsewhere, and spends its probes near the limit |

[The manual](../../docs/test/lab.md#capacity) has the rule. A test turns each probe's outcome round in turn, for 95 limits from half the first load to four times it. The answer is never above
the limit, nor more than 10% below. Those searches take 8 to 19 probes; 8 is the commonest. A probe takes about 16 s.

- **Each probe is a process of its own.** That lets the search drive another build's lab, whose protocol differs, with our scenario. It also means that no probe inherits the last one's heap.
- **The crowd is less even.** 4% of the players choose IDs on two servers, and one in a thousand floods at 2,000 packets a second. So figures from before this change are a few percent kinder.
- [One test changed](../test-reviews/packets.md).
