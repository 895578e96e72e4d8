# A crowd that gets through a gate

**The problem.** Of 200 skaters who made for a doorway, 3 and 33 got through. [They formed an arch](../../reports/contact-cheats.md#why-the-gate-jams), and the trial passed if anybody got through.

The mend is in Hockey's rules, since the slide must never let a body go deeper into another. Of two who go the same way, the one behind leaves room. Both work out who is behind from the sum of their wishes, so they agree.

A throwaway program stepped the trial's crowd with real offers, fences and cores, at round trips of 100 to 130 ms. Each figure spans two to five seeds.

| Rules | All through in | Overlap at p99, mm |
| --- | --- | --- |
| As they were | Never: 7 to 102 in 60 s | 229 to 316 |
| The one behind keeps a gap of 200 mm, and counts on the other's speed | 45 s | 364 to 387 |
| It does not count on that, closes the gap more slowly, and nobody goes over 4 m/s at a shoulder | 62 s, but one of three seeds jammed at full thrust | 223 to 264 |
| One that touches only backs off, and does not slide | The same, and one jam | 220 to 251 |
| **Those who go the same way do not push each other either** | 68 to 73 s, with no jam | 225 to 247 |
| **The gap is 90 mm, not 150** | 71 to 76 s, with no jam | 140 to 198 |

The wrong guess about the last jams was that skaters disagreed on who was behind. In fact the crowd's push, at 25 mm a tick, outran their backing off, at 9.

On real processes, a gap of 150 mm gave 220 mm in one run and **310 mm in another,** on a machine with three times more work than cores. A crowd that keeps its distance has few touches, so the deep ones decide the p99. The smaller gap has fewer deep overlaps by count too, and not only more shallow ones.
It gave 199 and 147 mm, with all through in 71 s. A third run was cut off by its script's time limit, which a build had used up.

Nobody gives way while a braced body is in its offer. So attackers press on a wall as they did before, and the trials of walls are no softer. A guard beside a doorway can therefore still make a crowd jam.
