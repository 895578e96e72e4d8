# `view-server-cut-from-one`

Mended. If a view server could not reach one server, its clients saw none of that server's players or figures, and that server's own players there got no views.

Readers, all models, had suspected it, and the guide listed it as a limit. It takes a partial partition.

## How it showed

With real processes, a proxy let only other servers reach the HTTP port of one server of three. For all 20 s of the test, the view server lacked that server's shards.

## Cause

A view server asked each server only directly. One that it could not reach also took it for dead, and so divided the world differently from the rest.

## Fix

After a request for a frame goes unanswered, the view server sends the next by way of a server that has lately answered, [the first of several](view-detour-stays-in-zone.md), with the header `surefoot-forward-to`. It keeps to that way while it works, and tries the direct one every 2 s beside it.
A server passes such a request on only to a member of its cluster, only once, and with the caller's own secret. The server that is asked counts the view server as alive, so the division is the same everywhere.

The other cure would be for the view server to give up its tiles. That helps nobody if it is the only one, or if each lacks a different server.

## Elsewhere

Figures take the same way. A server that no other server can reach leads no shard, and [refuses figures](source-stays-cut-off.md). A view server that reaches no server asks nobody, and loses its tiles.

## Tests

In `testing/end-to-end/server/views.rs`, `a_view_server_that_cannot_reach_a_server_has_its_players_and_figures_by_way_of_another` failed before.
`a_server_passes_a_view_servers_request_on_to_nobody_outside_the_cluster` guards the fix.

## Cost

A silent cut takes a second to notice, in which those players stand still. The frames then pass through a second server's HTTP threads. While a server is dead, live ones are asked for a way to it, which is at most eight requests a second from each view server.
