# `burst-fails-disks`

Mended. Hundreds of batches in flight could use up a server's descriptors. Its disk then counted as failed until it restarted.

## How it showed

A tester, a model, found it with real processes. Six servers had a limit of 1,024, and a backend kept 300 connections to each.

## Cause

Only accepted connections were counted. Each request opened one more to every other server, and a segment that could not be opened was a final error.

## Fix

Requests that are passed on share a quarter of the descriptors, evenly among the peers, and wait for a turn (`server/src/quotas.rs`). The disk waits for a descriptor. A server takes 256 subscribers to its feed.

## Tests

`requests_that_wait_for_another_server_leave_the_disks_some_file_descriptors` and `a_feed_beyond_the_limit_is_refused_until_another_ends`, in `testing/end-to-end/server/requests.rs`. The disk's wait has none.

## Cost

With a low limit and many servers, requests for a stalled shard can hold up others for the same server. The systemd unit's limit gives each of 58 servers 287 turns.
