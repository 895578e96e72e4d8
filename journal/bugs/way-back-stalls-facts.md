# `way-back-stalls-facts`

Mended. In a game with facts, going back to 0.7 from `patch --keep-closed` stalled shard 0, and the world stayed closed.

A model found it with real processes, by following the changelog. It was run once.

## How it showed

The servers of 0.7 set their replicas of shard 0 aside as unreadable. The old `patch` gave up after 120 s, and the new one made no progress in the 15 s that it was given. `accept-loss` offered a copy on another server. Skyreach, which has no facts, went back whole.

## Cause

By reading, shard 0 logs the head of the facts even while the world is closed, because the dry run and the operator's commands need the facts then. 0.7 does not know that entry.

## Fix

If the game has facts, a server never lists a release of an earlier format, so the old `patch` is refused before it changes anything. Its words are that the release "is not staged", as in [`upgrade-cannot-go-back`](upgrade-cannot-go-back.md).

## Tests

`a_release_of_an_earlier_format_is_no_way_back_for_a_game_with_facts`, in `sdk/host/tests/tally/patches.rs`. CI lacks the old programs, so no test shows that a game without facts can still go back.

## Cost

Once its servers have switched, such a game can go back to 0.7 only by a backup. If the new servers do not answer, nobody is there to refuse, and that was not tried.
