# `ticket-without-views`

Mended. A player whose token was issued while no view server was heard saw nobody for its whole session.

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

Every 4 s, a leader names one view server that is being fed, in [a directory](../decisions/directory.md). The client hands it to its watcher in the `ViewPass`, so a game calls nothing new, even if it uses `Client` and `Watcher` alone.
`Player` takes it up only once the game has set view servers, or read neighbours or figures, so that one which draws nobody pays for no views. A page that lacks that server's URL fetches a ticket.

| Earlier mend | Why it went |
| --- | --- |
| Set `needs_token` | [The earlier example took that for the end](old-example-quits.md) |
| A new call, `needs_views` | A game that did not make it stayed blind. A page of a game with no view servers fetched nine more tickets in its first hour |

## Elsewhere

It does not matter why the ticket lacked them. A game that is not rebuilt, or relinked, stays as it was.

## Tests

`a_player_whose_ticket_names_no_view_server_that_runs_is_told_of_one`, in `testing/end-to-end/server/views.rs`.

## Cost

One packet of under 50 bytes for each player in 4 s, while a view server runs. A backend can no longer keep a player from views by giving it none; `may_see` does that.
