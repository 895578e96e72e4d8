# `all-links-cut`: loss of nine datagrams in ten on every link stops all play

Mended. If every link between servers lost 88 to 95% of its datagrams, players could stop until the loss ended. It cost only service, and play resumed within a second of the fault's end.

## How it showed

In the node's test cluster, with 88% lost on every link, players paused for 10 to 19.5 s of 20. Without the rule below, they paused for under 0.7 s.
A policer of packets between servers does the same, since it drops [copies](light-loss.md#fix) in a row. At 75% of the need the pause was 1.5 s, and at 50% it was 9.9 s, against 10 ms without the rule.

## Cause

[A link that loses nine datagrams in ten is taken for cut](lossy-server.md#the-attack), so that a shard leaves one bad server. Nothing asked whether there was a better link.

## Attempt

A link was taken for cut only if one of its ends had a clean one. The test below then passed, and so did 2,400 seeds of the simulator's `lossy`.
But with `--then-crash` and four servers, 2 seeds of 300 (162 and 293) were not protected again within 10 s, where none had failed at `8740c50`. Keeping the verdict for as long as the loss lasted left 5 of 400.
Probably a worker that watches no link knows of no clean one, and so keeps the bad server alive in gossip. One bad server is likelier than this bug, so the attempt was undone.

## Fix

The burden of proof is turned round. Such a link is cut unless both of its ends say that they have nothing better: no clean link, and lossy ones to two servers, or to the only other that is up.
A worker that watches no link says no such thing, so one bad server is cut off as before. The flags of a link that is cut are still read, so that the verdict can change.

The policer of packets is also [known for what it is](shortage-without-queue.md#fix) now.

## Tests

In the node's `lossy_links`: `links_that_all_lose_nine_packets_in_ten_are_not_taken_for_cut`, `the_only_link_between_two_servers_is_not_taken_for_cut_for_its_losses` and `a_policer_of_packets_between_servers_pauses_nobody_for_long`.
The 400 seeds of `--faults lossy --then-crash --servers 4` that undid the attempt all hold.

## The attack

That first test passed by luck. Of 200 seeds, 8 paused for over 2 s, all at the onset of the loss. Copies began only once a peer had measured the loss, and its wish for them had got through.

A link that has brought no echo for 75 ms now sends its small datagrams eight times, unasked, within the usual budget. And a link that a worker has just given up still counts among its lossy ones.
The longest pause of 1,200 seeds is now 1.3 s. `the_onset_of_such_loss_pauses_nobody_for_long_either` has seeds that failed without each change.

A second attack ran in the node's test cluster, with 24 seeds for each kind of loss. These held:

| Case | Result |
| --- | --- |
| One replica of six servers loses 80% to 100%, in, out or both | A pause of at most 1.1 s. It was out of the shard after 10 s in every run, and a crash of the leader then cost the usual 0.38 s |
| The leader crashes while every link loses up to 88% | At most 1.1 s |
| A replica is frozen for 0.1 to 5 s, and wakes to all, some or none of what it was sent | It is sent up to 170 more datagrams in all, and no copies after 4 s. Nobody steps aside, and the level rises to 1, as it did before |

With real servers, the schedule `all-links-lossy` held with seed 14300. Its longest pause was 0.43 s.

## The window

With `--world`, the schedule `all-links-lossy` once paused for 9.2 s at seed 28302, and for 1.0 s when that was repeated. The logs of the first run show that all three servers had fallen back to datagrams of 512 bytes, as they do when all of a shard's followers seem stuck.

A loss cuts a stream's window to what 256 KiB/s carry in a round trip, which on a short link is one datagram. But one exchange in two fails even with eight copies, so a window really lasts for a timeout of 15 to 60 ms.
A shard then moved about 15 kB/s, by calculation. That check's living game logs a whole state of 1.2 kB whenever a player crosses the edge of a fact, which is at one step in 16.

The least window is now what that rate carries in a timeout, and a timeout repeats a window of up to twice that.

| Variant | 250 players at 88% in the node's test cluster, twelve seeds | Seed 28302, with small datagrams forced, three runs |
| --- | --- | --- |
| Before | 1.9 to 4.0 s, and over 13 s with the earliest rules | 8.9, 5.2, 10.8 s |
| The window by the timeout, alone | The same, since that cluster's round trip is as long | |
| Repeat a small flight on a link that is lossy, alone | 0.5 to 2.2 s | |
| **The window by the timeout, and repeat any small window** | 0.4 to 1.0 s | 0.4, 0.7, 1.0 s |

The fallback itself is left as it was, because a path whose MTU has shrunk also shows as loss.

## Heavier loss

These figures are from before that change.

| Loss | Longest pause |
| --- | --- |
| 80% on every link, 250 players | 0.5 s |
| 92%, two players | 2.1 s, and 2.5 s with a crash |
| 95%, two players | Up to all of the 10 s |
| Two replicas of six servers lose 88% | 2.3 s, and 2.7 s with the earlier rules |
| Those two lose 92% to 98% both ways | From 4.6 s to the end of the run, as before or better |

Eight copies leave two datagrams in three lost at 95%. [A budget of bytes for each link](../decisions/link-budget.md) made it worse. So a worker whose links are all lossy now sends up to 32 on one that loses nine in ten, within the usual budget. With that, `players_do_not_pause_for_long_while_every_link_loses_nineteen_packets_in_twenty` passes. So does the test of 250 players at 88%, whose seed 5 had come to pause for 3.3 s. Neither was tried with real processes.

The living game [still failed at 88%](../../reports/promises/11-d8c65949.md): `cargo xtask promises --world --schedule all-links-lossy --seed 28302`.
Three more runs, side by side on five cores, paused for 5.0, 6.4 and 7.0 s. All nine servers fell back to small datagrams.

- We guessed that overload had stopped the copies. But the level, read about once a second, was 0 in all readings but one, which was 1.
- Nor does it take a false failover: the first of those runs had none.
- So small datagrams with a large log are the likely cause, though that is not shown. A window then has three times as many, and a third of them are lost in all eight copies.

`players_whose_states_are_often_logged_do_not_pause_for_long_on_such_links` has those conditions, and paused for 2.6 s. Since [acks list their gaps](../decisions/log-priority.md), it has passed with 60 seeds, of which it keeps 16.
No number of copies serves for every loss: nothing above 95% was tried again, nor were the last two rows.

## Cost

One more flag between servers, in peer protocol 15. A dead or frozen worker is sent eight times as many heartbeats, for as long as it is watched.
