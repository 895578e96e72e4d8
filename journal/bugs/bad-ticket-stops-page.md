# `bad-ticket-stops-page`

Mended. If the studio's backend answered a renewal of the ticket with an error in JSON, the page sent nothing more.

A tester, a model, found it with real processes, in Chromium. It takes an outage of 10 s, a failing backend, and the `ticket` function of the package's README, which does not look at the status.

## How it showed

A page's only relay is frozen for 12 s. Its backend answers the request for a ticket with 503 and `{"error": "try again"}`. 20 s after the relay has thawed, the page is still `searching`. By reading, that lasts until the backend gives a sound ticket.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`, whose 503 is no JSON: that page played again after 0.5 s.

## The promise

C13: after 10 s without a state the client wants a token, and "goes on trying meanwhile". C7a: the page reconnects by itself (docs/build/browser.md).

## Cause

`take` in sdk/js/src/worker.js replaces `relays` and `views` before the wasm has judged the ticket. The wasm refuses it, but `relays` stays `undefined`, so `linkTo` throws for every packet.

## Fix

`take` keeps a ticket's URLs only once it has `relays`, and the wasm has taken its token.

## Elsewhere

A `ticket` function that never settled kept the page from ever asking again. It now asks anew after 10 s. A page that plays asks at most every 5 s.

## Tests

`a page that is sent to a view server which it has no URL for` and `a request for a ticket that never ends`, in `web/tests/links.test.js`.

## Cost

None.
