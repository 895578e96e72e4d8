# `slow-copy`

Open. A copy of a shard over a lossy link can take over 10 s.

## How it showed

In the simulator, a salvaged shard stayed unserved for over 10 s, on links with 10% loss, 20 ms of jitter and small datagrams. Real servers with 10% loss and 800 players were protected again in 1 s.

The log is as slow as a snapshot. At `94a5198`, `sim --story beyond --store rollbacks --offline-players 100` failed two seeds, each with such links. We logged each follower's progress, and it was 15 to 30 KB a second.
In seed 4772, restores had added 590 KB to a shard's log, so its commit advanced but stayed behind for over 10 s. In seed 4580, a dropped follower was recruited again after 2 s, and had not caught up 5 s later.

## Cause

Each gap makes the copy go back to it, and cuts its window to a quarter (`Progress::note_acked`).

## Fix

None has been made yet. Selective acknowledgements would do it.

## Tests

`a_shard_of_half_a_megabyte_is_copied_over_a_lossy_link_within_ten_seconds`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
