# `empty-and-unreachable`

Open. Logins hang for good at a server that has no players and cannot be reached.

## How it showed

One server's players' port was blocked before anybody played. About 20 logins of 100 got neither a state nor a refusal.

## Cause

Only a connected session can complain. A login is just sent back to the leader.

## Fix

None has been made yet. A follower that hears such a player could carry its packets to the leader and back, as a relay does.

## Tests

`a_login_gets_in_although_its_leader_has_no_players_and_cannot_be_reached`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
