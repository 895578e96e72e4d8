# `kick-misses-stepped-token`

Mended. Just after most clocks were stepped forward, a kick gets 204 and does not bar a token that was issued before it. The kicked player logs in again.

A tester, a model, found it by reading, and showed it with real processes and libfaketime. It is a regression of the fix of [`early-date-swallows-kick`](early-date-swallows-kick.md).

## How it shows

The clocks of servers 1 and 2 are stepped forward by 10 s. Server 1 issues a token. Then server 3, which leads the player, takes a kick. No message is lost or delayed.

| Build | The kick | The token |
| --- | --- | --- |
| With 9917f362 | 204 | Lets the player in, at the first try in 3 runs of 3 |
| Before | 503, "the date has jumped", in 6 tries of 6 | Is barred by the repeat, which had no key |

With `--control` no clock is stepped, and every token is barred.

## The promise

"A kick ends the connection, and bars every token that has been issued for the player so far" (docs/reference/api.md; A10).

## Cause

The stepped servers agree on the new date at once. The third learns of it at its next question, up to 550 ms later (`ASK_EVERY`, crates/node/src/wall_clock.rs). `bar_logins` (crates/node/src/serve/kick.rs) dates the bar by the leader's date alone.
The route (crates/server/src/http/players.rs) used to notice, after its wait of 2 s, that the date had jumped. That guard is deleted. `Failure::Overtaken` does not replace it where the leader's own date trails.

## Elsewhere

A kick through server 1, which has the new date already, misses the token in both builds (one run each), so to put the guard back is not enough. By reading, the old guard also missed a kick with a key, and a deletion. The bar does not use `asked_unix_ms`, even if that is later than the leader's date.

## Fix

A leader whose date trails that of the kick by over a second has it wait. If the server that took the kick finds after its two seconds that the date has jumped, it kicks again under a new key before it answers.

A deletion still bars by the leader's date alone. A token from that half second then starts the player afresh, as any new token does.

## Tests

`a_kick_waits_for_a_leader_whose_date_trails_that_of_its_server`, among the node's, failed first. The second kick is shown by `a_kick_bars_a_token_from_servers_whose_clocks_have_just_been_set_forward`, with real processes, which failed in 4 runs of 6 on the build before.

## Cost

Such a kick takes four seconds.
