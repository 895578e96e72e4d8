# `all-links-cut`: loss of nine datagrams in ten on every link stops all play

Mended. It cost only service, and play resumed within a second of the fault's end.

## How it showed

In the node's test cluster, with 88% lost on every link, players paused for 10 to 19.5 s of 20. Without the rule below, they paused for under 0.7 s.
A policer of packets between servers does the same, since it drops [copies](bug-light-loss.md#fix) in a row. At 75% of the need the pause was 1.5 s, and at 50% it was 9.9 s, against 10 ms without the rule.

## Cause

[A link that loses nine datagrams in ten is taken for cut](bug-lossy-server.md#the-attack), so that a shard leaves one bad server. Nothing asked whether there was a better link.

## Attempt

A link was taken for cut only if one of its ends had a clean one. The test below then passed, and so did 2,400 seeds of the simulator's `lossy`.
But with `--then-crash` and four servers, 2 seeds of 300 (162 and 293) were not protected again within 10 s, where none had failed at `8740c50`. Keeping the verdict for as long as the loss lasted left 5 of 400.
Probably a worker that watches no link knows of no clean one, and so keeps the bad server alive in gossip. One bad server is likelier than this bug, so the attempt was undone.

## Fix

The burden of proof is turned round. Such a link is cut unless both of its ends say that they have nothing better: no clean link, and lossy ones to two servers, or to the only other that is up.
A worker that watches no link says no such thing, so one bad server is cut off as before. The flags of a link that is cut are still read, so that the verdict can change.

The policer of packets is also [known for what it is](bug-shortage-without-queue.md#fix) now.

## Tests

In the node's `lossy_links`: `links_that_all_lose_nine_packets_in_ten_are_not_taken_for_cut`, `the_only_link_between_two_servers_is_not_taken_for_cut_for_its_losses` and `a_policer_of_packets_between_servers_pauses_nobody_for_long`.
The 400 seeds of `--faults lossy --then-crash --servers 4` that undid the attempt all hold.

## The attack

That first test passed by luck. Of 200 seeds, 8 paused for over 2 s, all at the onset of the loss. Copies began only once a peer had measured the loss, and its wish for them had got through.

A link that has brought no echo for 75 ms now sends its small datagrams eight times, unasked, within the usual budget. And a link that a worker has just given up still counts among its lossy ones.
The longest pause of 1,200 seeds is now 1.3 s. `the_onset_of_such_loss_pauses_nobody_for_long_either` has seeds that failed without each change.

## Cost

One more flag between servers, in peer protocol 15. A dead or frozen worker is sent eight times as many heartbeats, for as long as it is watched.
