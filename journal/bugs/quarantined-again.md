# `quarantined-again`: an accepted loss undid a release

Mended.

## How it showed

A player crashed the game, the build was mended, and the player was released. Then all of its shard's replicas were lost, and the loss was accepted. The player was in quarantine again.

## Cause

A crash report stays in the coordinator for good, and only the shard's replicas knew that it had been acted on.

## Fix

A release or a deletion is also written to the coordinator, as `released/N`, where `N` is the player's last report from before the request. Workers then forget that report and the player's earlier ones.
The request waits up to a second for that write, and the server goes on trying afterwards.

## Tests

`quarantine::a_released_player_stays_released_when_every_replica_is_lost`, with real processes.

## Cost

One more key in the coordinator for each such release.

## What is left

If the coordinator is away, and the server that took the request ends before it is back, the release is only on the replicas. A salvaged replica from before the release also still has the player in quarantine. In both cases it is among what the operator gave up.

## The attack

A deletion whose key is known does nothing, but it was recorded as a release. The workers then forgot the report of a player who was still in quarantine, and could have ended on it again.
A release is now recorded only if the player is free. `quarantine::a_repeated_deletion_that_spares_a_quarantined_player_is_no_release` failed first.
