# `ticket-without-views`

Partly mended. In a native game that ignores `needs_views`, a player whose token was issued while no view server was heard sees nobody for its whole session.

A tester, a model, found it with real processes. It takes a login while the server that issues the token has heard no view server for 600 ms.

## How it showed

The only view server is killed, and is back a second later. Four players who logged in meanwhile got `"views": []`. 30 s later they are `PLAYING` and are seen, but see nobody, and `needs_token` has never been set.
A plain staged **patch** with two view servers gave such tokens too, for up to 80 ms, in 2 of 6 patches of a tiny world. That is when everybody fetches a token. That probe looked only at the tokens, and has no script here. A server's restart (6 times) or freeze (4 times) did not give one.

Runs that showed it: 3 of 3, and 0 of 2 with logins just after the return.

## The promise

V4: "Each client gets its nearest 32 ten times a second". F4: clients get figures "after any failure too".

## Cause

`/v1/tokens` (`crates/server/src/http/players.rs`) gives `hub.views.live()`, as it is at that instant. `Watcher::poll_transmit` then has nobody to ask. `Player::needs_token` (`sdk/player/src/player.rs`) never looks at the watcher.

## Fix

`Player::needs_views` is set once a playing client has had no view for 5 to 10 s, by its ID. Each ticket that brings no view doubles that wait, up to 128 times.
A page then renews its ticket by itself. A game in Rust, C or C# must ask, and one that does not stays blind, as before.

The first mend set `needs_token`, which needed no change in a game. But [the earlier example took that for the end](old-example-quits.md).

## Elsewhere

Every binding is built on `Player`, and it does not matter why the ticket lacked them.

## Tests

`a_player_whose_ticket_names_no_view_server_that_runs_asks_for_another`, in `testing/end-to-end/server/views.rs`.

## Cost

A client cannot tell a game without view servers from one whose view servers are away. So a page fetches about nine more tickets in its first hour.
