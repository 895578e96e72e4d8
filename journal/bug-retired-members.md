# `retired-members`

Open. Once half of all IDs are retired, an outage of etcd stops everybody.

## How it showed

Four servers were replaced by four with new IDs. When etcd then stopped for 6 s, every player paused for 5 s.

## Cause

Without etcd, a lease needs a majority of all who ever registered, and nothing removes a member.

## Fix

None has been made yet. A command could retire a member. `accept-loss` must then allow for leaders that have not heard of a retirement.

## Tests

`servers_that_were_retired_long_ago_do_not_stop_play_in_an_outage_of_the_coordinator`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
