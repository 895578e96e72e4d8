# `false-complaints-from-far-logins`

Open. Logins over a long link move a healthy server's shards.

## How it showed

Over a clean link of 450 ms, a server gave away all of its shards in 5 runs of 7, and logins then took up to 2.4 s.

## Cause

A new connection begins to probe after 120 ms, before any answer can have come, and each probe counts as a complaint.

## Fix

None has been made yet. The first probe should wait for the handshake's round trip as well.

## Tests

`a_login_over_a_long_link_moves_no_shard`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
