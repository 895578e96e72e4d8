# `minority-cut`

Open. A minority of players that is cut off from its owner waits for good.

## How it showed

The link between one server and a quarter of the players failed for 8 s. They paused for 8.2 s, though they reached both followers.

## Cause

A worker steps aside only if more players complain than are content, since otherwise any cheat could move shards.

## Fix

None has been made yet. A follower that hears such a player could carry its packets to the leader and back, as a relay does.

## Tests

`a_player_who_alone_cannot_reach_its_leader_plays_on`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
