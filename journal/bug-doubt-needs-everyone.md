# `doubt-needs-everyone`

Open. Without etcd, a leader that has paused waits for a dead server.

## How it showed

etcd was down, a leader froze for 0.7 s, and a follower died at that moment. The leader confirmed nothing more, although two servers of three were up.

## Cause

`Absence::ask_peers` waits for every worker that was up before the pause.

## Fix

None has been made yet. Fresh answers from a majority of the members could end the doubt, as they renew a lease.

## Tests

`a_leader_that_wakes_plays_on_without_the_coordinator_if_most_members_are_up`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
