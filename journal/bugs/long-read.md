# `long-read`: a read that needed over 10 s on the link to the store failed

Mended. A request for many players is given 10 s from the last that came.

## How it showed

One request read 200 offline players with 4,096 pending commands each, which are 26 MB, over a link of 12 Mbit/s. It got a 503, however often it was repeated. A read of three of them succeeded.

## Cause

A request was given 10 s in all, whether or not its players were still coming in: see [`large-page`](large-page.md#the-attack).

## Fix

Each answer that needs no repeating starts the 10 s again. That holds for imports and questions about commands too.
A server that has been passed the requests answers them together, so it sends a zero byte ahead for each second in which some were done. It sends none to an older build.

## Tests

`a_read_that_keeps_the_link_to_the_store_busy_for_over_ten_seconds_is_answered`, in `testing/end-to-end/server/routing.rs`.

## Cost

A request for many players can take longer than 10 s to fail. Its client has to wait for long enough: `AdminClient` gives up after 15 s, unless it is told otherwise with `with_command_patience`.

## The attack

**The bug came back if the slow link was the one between two servers.** The zero bytes counted as progress, but the answer itself did not, so 26 MB at 12 Mbit/s got a 503 after 10 s. Every piece now counts, once the answer is longer than a list of refusals.
`a_read_that_keeps_the_link_between_two_servers_busy_for_over_ten_seconds_is_answered` failed first.

An answer that is cut short is asked for again in full, and its pieces count again. So a link that cuts every long answer keeps a request going until its client gives up.
The reproduction of [`large-page`](large-page.md) is still right.

By a second reading, no list of refusals can count as progress, so a shard without a leader still fails a request after 10 s. The way to the other server does not count, so an import that took 10 s to get there still failed: see [`slow-upload`](slow-upload.md).
