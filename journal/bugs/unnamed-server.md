# `unnamed-server`

Mended. A player waited if the only server within its reach was neither a replica of its shard nor in its token.

## How it showed

A tester, a model, cut ten of the project's own clients off from four servers of five, with real processes. Three times, one paused for 3.8 to 4.1 s, and only because those clients get a token with other endpoints every 3 s.

## Cause

`POST /v1/tokens` names four servers, and nothing told a client of the others. It is what [`no-replica-in-reach`](no-replica-in-reach.md#cost) left.

## Fix

The leader names up to 60 servers in [a directory](../decisions/directory.md), after the Welcome and every 32 s. A client's search for a carrier, and its next login, try those too.

At three tries in 120 ms, a search of 40 would take 2 s. So a client that hears no replica at all tries every endpoint in 300 ms. One whose followers still answer keeps the old pace: its leader may be overloaded, and each try would be carried there.

## Elsewhere

A first login knows only its token, and a player who reaches none of those four gets another after 10 s. A player who loses the directory after its Welcome knows only its token for up to 32 s.
In a cluster of over 60 servers, one of the 60 that the player knows must be within reach.

## Tests

`a_player_who_can_reach_only_a_server_that_its_token_does_not_name_plays_on`, in the node's `other_ways`, with 5 and with 40 servers.

## Cost

Seven bytes for each server, or 19 over IPv6, for each player in 32 s. A client whose own network is down sends each server about one Join more.
