# `cut-in-a-shortage`

Open. A worker that has slowed its players down ignores their complaints.

## How it showed

With every server at 75% of its bandwidth, one server's replies stopped reaching its players. They paused for 3 s in one run, and for the whole cut in another.

## Cause

`Ejection::weigh_complaints` believes no complaint while the level of overload is above 0.

## Fix

None has been made yet. A follower that hears such a player could carry its packets to the leader and back, as a relay does.

## Tests

`players_who_cannot_reach_a_leader_play_on_while_all_servers_are_short_of_time`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
