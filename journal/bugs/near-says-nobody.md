# `near-says-nobody`

Open. For some tens of milliseconds after a view server starts or stops, `/v1/near` can leave players out.

A tester, a model, found it with real processes. It takes plain use: a view server starts or stops.

## How it shows

Twelve players stand still in the tiles of six view servers, which are restarted in turn. In 11 of 12 restarts, `/v1/near` answered 200 with an empty list for a point at which a player stood. That lasts for some tens of milliseconds each time.
It should list the player, redirect, or give 503. A gameplay server that closes an empty instance, or drops a wolf's target, acts on that answer. Restarts of the servers themselves gave no wrong answer in 24 tries.

Runs that showed it: 4 of 4, and 0 of 3 without restarts.

## The promise

For `/v1/near`, "The nearest come first, and nobody is hidden", and one that lacks the tile "answers with a 307 to the one that does" (views.md).

## Cause

`World::handle_frame` (`view/src/world.rs`) takes the division of the world from whichever frame came last. `near` (`server/src/view/http.rs`) answers if that division gives it the tile and any one shard is fresh.
But the other shards' parts are still of the old division, or have not come yet.

## Elsewhere

By reading, the players of a shard that has been silent for 2 s are left out in the same way, for as long as the silence lasts.

## Proposed cure

Keep the division with each shard's part, as `History::missing` does, and give 503 or name the shards that are lacking.

## Test

[Its script](../../testing/reproductions/world/near-says-nobody.py) is expected to fail. It shows only in some runs.
