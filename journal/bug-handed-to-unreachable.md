# `handed-to-unreachable`

Partly mended. Players who were moved to a server that they could not reach were never believed.

## How it showed

They paused for all 19 s that were left of the run, and that server stayed `fit`.

## Cause

Damping ignores their complaints for 10 s, but their connections were closed after 5 s. From then on they could only log in, which [is no complaint](bug-empty-and-unreachable.md).

## Fix

A session stays open while its player complains.

## Tests

`players_who_cannot_reach_their_next_leader_either_are_believed_after_ten_seconds`, among the node's tests. `players_who_cannot_reach_their_next_leader_either_play_on`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.

## Cost

A player who only complains keeps its place on the worker.

## What is left

The pause is 10 s, where the promise is 2 s. In one run of the simulator, a lone player who was handed to such a server was not heard again in 25 s; we did not trace why its complaints had ended. A follower that hears such a player could carry its packets to the leader and back, as a relay does.
