# `unnamed-server`: a player waits if the only server within its reach is not in its token

Open. T3 needs only one server within a player's reach. But a client knows only its shard's replicas and its token's endpoints, and the API names four servers there.

## How it shows

With real processes, ten of the project's own clients were cut off from four servers of five. Three times, one paused for 3.8 to 4.1 s, and only because those clients get a token with other endpoints every 3 s.
With four servers, which every token names, the longest pause was 1.6 s.

It takes five servers or more, and a cut from at least four of them.

## Cause

`POST /v1/tokens` names four servers, and nothing tells a client of the others. It is what [`no-replica-in-reach`](no-replica-in-reach.md#cost) left.

## What was weighed

No fix was built. A token could name up to 16, which is as many as a client keeps. That only moves the limit, and it lengthens each search for those who try endpoints in turn, [as older clients do](older-client-waits.md).

## Test

The node's `known_issues::a_player_who_can_reach_only_a_server_that_its_token_does_not_name_plays_on` is expected to fail.
