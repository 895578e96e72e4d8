# `false-complaints-from-far-logins`

Mended. Logins over a long link moved a healthy server's shards.

## How it showed

Over a clean link of 450 ms, a server gave away all of its shards in 5 runs of 7, and logins then took up to 2.4 s.

## Cause

A new connection began to probe after 120 ms, before any answer to its first inputs could have come, and each probe counts as a complaint. The State that follows a Welcome did not help, since it only began those 120 ms again.

## Fix

A client does not count the handshake's round trip, up to a second, as silence (`Connection::first_answer_at`).

## Tests

`a_login_over_a_long_link_moves_no_shard`, among the node's tests.

## Cost

A player whose owner dies within one round trip of its login looks for the next owner that much later. Clients must be rebuilt to get this.

## The attack

By reading only. A login whose round trip was never measured, or is very long, delays its first probe by a bounded time, and later probes not at all. Nothing was found.
