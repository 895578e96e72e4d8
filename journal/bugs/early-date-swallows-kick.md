# `early-date-swallows-kick`

Mended. A kick gets 204 and does nothing, if the date of the server that takes it trails by some seconds, and the player has just come back from another kick. The player plays on, and its tokens stay good.

A tester, a model, found it by reading, and showed it with real processes and libfaketime.

## How it shows

Server 3 loses its peers' datagrams, but not their HTTP. Their clocks are then stepped forward, so its date trails. A player is kicked through server 1, and comes back with a new token. A second kick, with another key, goes to server 3.

| The date trails by | The second kick | Runs |
| --- | --- | --- |
| 3.6 s | Gets 204 | 3 of 3 |
| 10 s, and the cut ends (`--repeat`) | Gets 503, "the date has jumped: repeat the request". Its repeat with the same `Idempotency-Key`, at a sound server, gets 204 | 4 of 4 |

Each time, the player was confirmed 300 more ticks, until the script ended. With no step of the clocks (`--control`), it was kicked in 3 runs of 3.

## The promise

"A kick ends the connection, and bars every token that has been issued for the player so far", and "Give every repeat of a kick or a release the same `Idempotency-Key`" (docs/reference/api.md; A10).

## Cause

`kick` (crates/node/src/serve/kick.rs) takes a request for a late copy if the player was barred after `asked_unix_ms`, which is the date of the server that took it. It then returns `Ok`, so `answer` (crates/node/src/serve/admin.rs) logs the key as done.
The route (crates/server/src/http/players.rs) notices only a date that has jumped since, and asks for a repeat. That repeat finds its key done, so the guard has been of no use since kicks got keys.

## Elsewhere

By reading, a hypervisor's pause of one server does the same, with no cut and no wrong clock. That is the case for which the guard was written. It was not run, since libfaketime cannot stop the worker's clock. A deletion counts as the first kick too.

## Fix

A kick that is taken for a late copy now fails, with 503, and its key is not logged. So no date can make a kick that did nothing pass for done. Deleting the route's own guard [was a mistake](kick-misses-stepped-token.md).

To let a kick with the backend's key always act was considered. It would have left kicks without a key as they were.

## Tests

`a_kick_from_a_server_whose_date_trails_is_not_confirmed_until_a_repeat_has_acted`, among the node's. It failed first. `a_late_copy_of_a_kick_spares_a_player_who_has_come_back` now expects the failure.

## Cost

Of two kicks of one player that both wait over a second, as in a slow failover, the second gets 503. Servers have one more failure to tell each other of.
