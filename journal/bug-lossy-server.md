# `lossy-server`

Open. A server that loses most of its packets keeps its shards.

## How it showed

With 70% of its datagrams to and from its peers lost, its players paused for 2.1 to 5.4 s. With 50%, pauses of up to 1.1 s recurred for as long as the fault lasted.

## Cause

One echo in 220 ms keeps a link alive, and no measure of health looks at loss.

## Fix

None has been made yet. A worker whose commits are slow on all of its links, while the fleet is calm, could step aside.

## Tests

`a_server_that_loses_most_of_its_packets_gives_its_shards_away`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
