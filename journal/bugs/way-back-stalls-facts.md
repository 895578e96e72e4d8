# `way-back-stalls-facts`

Mended. In a game with facts, going back to 0.7 from `patch --keep-closed` stalled shard 0, and the world stayed closed.

A model found it with real processes, by following the changelog. It was run once.

## How it showed

The servers of 0.7 set their replicas of shard 0 aside as unreadable. The old `patch` gave up after 120 s, and the new one made no progress in the 15 s that it was given. `accept-loss` offered a copy on another server. Skyreach, which has no facts, went back whole.

## Cause

By reading, shard 0 logs the head of the facts even while the world is closed, because the dry run and the operator's commands need the facts then. 0.7 does not know that entry.

## Fix

At first, a server never listed a release of an earlier format if the game had facts, so the way back was refused. Now it works: see [`way-back-loses-shard`](way-back-loses-shard.md), which also has the tests and the cost.
