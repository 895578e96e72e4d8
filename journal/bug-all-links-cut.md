# `all-links-cut`: loss of nine datagrams in ten on every link stops all play

Open. It costs only service, and play resumes within a second of the fault's end.

## How it showed

In the node's test cluster, with 88% lost on every link, players paused for 10 to 19.5 s of 20. Without the rule below, they paused for under 0.7 s.
A policer of packets between servers does the same, since it drops [copies](bug-light-loss.md#fix) in a row. At 75% of the need the pause was 1.5 s, and at 50% it was 9.9 s, against 10 ms without the rule.

## Cause

[A link that loses nine datagrams in ten is taken for cut](bug-lossy-server.md#the-attack), so that a shard leaves one bad server. Nothing asks whether there is a better link.

## Attempt

A link was taken for cut only if one of its ends had a clean one. The test below then passed, and so did 2,400 seeds of the simulator's `lossy`.
But with `--then-crash` and four servers, 2 seeds of 300 (162 and 293) were not protected again within 10 s, where none had failed at `8740c50`. Keeping the verdict for as long as the loss lasted left 5 of 400.
Probably a worker that watches no link knows of no clean one, and so keeps the bad server alive in gossip. One bad server is likelier than this bug, so the attempt was undone.

## Test

The node's `known_issues::links_that_all_lose_nine_packets_in_ten_are_not_taken_for_cut` is expected to fail.
