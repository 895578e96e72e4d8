# `local-feed-loses-shard`

Open. While a shard moves, its players can be in no server's `local` feed, and in no `missing_shards`.

A tester, a model, found it with real processes. It takes a drain while another server stops hearing etcd.

## How it shows

5 to 12 of 60 playing players were in no server's frames, and in no `missing_shards`, for up to 1.4 s. All three servers sent frames meanwhile.

Runs that showed it: 4 of 4, the first with SIGTERM for the drain, and 0 of 2. The script allows absences of 0.5 s.

## The promise

"Each frame is whole" but for its `missing_shards` (`docs/api.md`).

## Cause

`take_frame` (`server/src/http/feed.rs`) picks shards by its server's copy of etcd's map.

## Elsewhere

Any handover may do it for a frame.

## Proposed cure

Ask the server's own workers what they lead, and list a shard that has just left as missing.

## Test

[Its script](../../testing/reproductions/leads/local-feed-loses-shard.py) is expected to fail. It shows only in some runs.
