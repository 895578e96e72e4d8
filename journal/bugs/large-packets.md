# A leader whose link dropped large datagrams kept its shards for good

Mended. A leader none of whose followers takes anything in sends datagrams of 512 bytes for 30 s, and so does a worker from which a candidate pulls in vain.

## How it showed

One server's link began to drop packets of over 1,400 bytes. Twenty seconds later, 4 to 6 of 32 shards confirmed nothing, and all servers were `fit`.

## Cause

Heartbeats are small, so nobody suspected the leader. It repeated its log in full datagrams for ever.

## Fix

`sweep_followers` calls `Links::send_small_datagrams` when every follower is stuck or down. A candidate does the same while it seeds its followers.

## Tests

`play_goes_on_when_only_a_leaders_large_datagrams_are_lost`, `play_goes_on_when_the_leaders_link_drops_full_datagrams`, and `a_link_that_loses_large_datagrams_for_good_…`, which runs past the retry and then kills another server.

## Cost

Small datagrams take more CPU. Large ones are tried again every 30 s, which costs another pause of under 2 s until `node.mtu` or the link is put right.

## The attack

The first reproduction failed again in one run of two at `9c025af`. With every shard probed throughout, two runs of four had shards that confirmed nothing, for 4 s and for 23 s.
The dropped datagrams make the leader [`losing_packets`](lossy-server.md), so it hands over before it has tried small ones. Its heir must pull the log's end from it, and that comes in full datagrams.
`Follower::run_timers` only forgot a candidate that was stuck, which then claimed the next epoch, and so on. A drain did the same.
It now turns to small datagrams too: `a_handover_ends_although_the_leaders_link_drops_full_datagrams`.

In [one run of eight](../../reports/reproductions.md#large-packets), three shards then still paused for 2.5 to 2.8 s. A source finds its puller stuck after 480 ms and eight time-outs, but the puller claims anew after 600 ms, so on a slow link that never ended.
A worker now also turns to small datagrams when it is `losing_packets`, and when a second claimant pulls from it. The tests are `a_server_that_steps_aside_for_its_losses_hands_over_in_small_datagrams` and `a_handover_ends_although_a_slow_link_drops_full_datagrams`.

A second reader ran the watched reproduction three more times at `8740c50`. All held, and the longest silence of a shard was 1.3 s.

Heavy loss of datagrams of every size is [another bug](lossy-server.md).
