# A page saw nobody once its tile had moved

Mended. A page that is sent to a view server which it has no URL for asks for a fresh ticket, and `/v1/tokens` names every view server.

## How it showed

View servers were added under a playing page. When one took its tile, the page saw nobody from then on, and said `playing`.

## Cause

`linkTo` in `sdk/js/src/worker.js` dropped such packets, and nothing asked for a ticket. `/v1/tokens` named four view servers at most, so a fresh ticket might lack the URL too.

## Fix

The worker sets `needs_ticket`, at most once in 5 s. The answer's `views` is no longer cut short.

## Tests

The second test of `web/tests/links.test.js`, which runs the worker against a made-up network, and `a_token_names_every_view_server`.

## Cost

The page sees nobody until its ticket comes, which may be 5 s after the last. A token's answer grows with the number of view servers.
