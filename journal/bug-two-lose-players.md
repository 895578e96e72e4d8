# `two-lose-players`

Open. When two servers lose their players, only one hands over.

## How it showed

Two servers of six lost their players for 8 s. Those of the second paused for all of it.

## Cause

`SharedTrouble` in `crates/node/src/health/ejection.rs` blames the players as soon as two servers are complained of.

## Fix

None has been made yet. A follower that hears such a player could carry its packets to the leader and back, as a relay does.

## Tests

`two_servers_of_six_that_lose_their_players_both_hand_over`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail. It depends on timing, so it only says so if the bug does not show.
