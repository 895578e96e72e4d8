# `local-feed-loses-shard`

Mended. While a shard moved, its players could be in no server's `local` feed, and in no `missing_shards`.

A tester, a model, found it with real processes. It takes a drain while another server stops hearing etcd.

## How it showed

5 to 12 of 60 playing players were in no server's frames, and in no `missing_shards`, for up to 1.4 s. All three servers sent frames meanwhile.

Runs that showed it: 4 of 4, the first with SIGTERM for the drain, and 0 of 2. The script allows absences of 0.5 s.

## The promise

"Each frame is whole" but for its `missing_shards` (`docs/reference/api.md`).

## Cause

`take_frame` (`server/src/http/feed.rs`) picks shards by its server's copy of etcd's map.

## Fix

A `local` feed asks its server's workers what they lead. It lists as missing each shard that the map gives the server and that no worker answers for, and each that has left within 2 s, which is the longest failover.

## Elsewhere

The view feed chose its shards by the map too, and so lacked those of a leader that acts while the coordinator is away. Both now use `ask_led_shards`. A dead server's shards are in no frame until they have an heir, but its subscriber sees the silence.

## Tests

`a_local_feed_names_each_shard_that_leaves_as_missing_for_a_while`, in `testing/end-to-end/server/feeds.rs`.

## Cost

One more question to each worker for each frame. For 2 s after a move, a shard is missing in one feed though another has it.
