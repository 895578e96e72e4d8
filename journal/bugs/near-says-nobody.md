# `near-says-nobody`

Mended. For some tens of milliseconds after a view server started or stopped, `/v1/near` could leave players out.

A tester, a model, found it with real processes. It takes plain use: a view server starts or stops.

## How it showed

Twelve players stand still in the tiles of six view servers, which are restarted in turn. In 11 of 12 restarts, `/v1/near` answered 200 with an empty list for a point at which a player stood. That lasts for some tens of milliseconds each time.
It should list the player, redirect, or give 503. A gameplay server that closes an empty instance, or drops a wolf's target, acts on that answer. Restarts of the servers themselves gave no wrong answer in 24 tries.

Runs that showed it: 4 of 4, and 0 of 3 without restarts.

## The promise

For `/v1/near`, "The nearest come first, and nobody is hidden", and one that lacks the tile "answers with a 307 to the one that does" (views.md).

## Cause

`World::handle_frame` (`view/src/world.rs`) takes the division of the world from whichever frame came last. `near` (`server/src/view/http.rs`) answers if that division gives it the tile and any one shard is fresh.
But the other shards' parts are still of the old division, or have not come yet.

## Fix

`World` keeps each part with its sender's division. `near` answers only if every shard has a fresh part whose division gave it the tile, and otherwise gives 503. `partial=true` asks for the rest, with a count of what is lacking.

## Elsewhere

A shard that has been silent for 2 s counts as lacking too, and so does one whose server divides the world differently in a [partial partition](view-server-cut-from-one.md).

## Tests

`a_shard_is_known_only_for_the_tiles_that_its_own_sender_gave_and_only_while_it_is_fresh`, in `crates/view/tests/views`, and `who_is_near_is_refused_while_shards_are_unknown_unless_a_part_is_asked_for`, in `testing/end-to-end/server/views.rs`.

## Cost

One stalled shard makes every `/v1/near` without `partial` fail.
