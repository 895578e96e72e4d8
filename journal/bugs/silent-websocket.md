# `silent-websocket`

Mended. A page whose WebSocket went silent kept searching, though its relay was in reach.

A tester, a model, found it with real processes. It takes one ordinary fault.

## How it showed

A page plays over a WebSocket, because its network blocks UDP. Its router forgets its connections, and drops segments that belong to none. New connections to the relay work at once. After 90 s the page is still `searching`. It has fetched nine fresh tickets, and still reports its old WebSocket as its transport. Over WebTransport the same event pauses it for about 0.2 s.

Runs that showed it: 3 of 3, and 0 of 3 over WebTransport.

## The promise

"The page tries WebTransport for 3 s and then a WebSocket, and reconnects by itself" (`docs/build/browser.md`).

## Cause

`Link.#keepOpen` in `sdk/js/src/link.js` reconnects only when `closed` resolves. Nothing in the page closes a link that has gone silent, and the gateway's own close cannot arrive. The wait ends only when the system's TCP gives up, which Linux by default does after about 15 minutes.

## Fix

If a packet has had no answer for as long as connecting took, and at least 400 ms, a `Link` opens a second connection. It sends on both, and keeps whichever answers first. It never has more than two, and each wait doubles, up to 4 s, with jitter. Each step of connecting has a deadline.

## Elsewhere

Links to view servers are the same code.

## Tests

`beside a silent connection a second is opened` and `a WebSocket that never opens`, in `web/tests/links.test.js`.

## Cost

While a cluster is silent, a page holds two of a gateway's slots, and connects anew every 4 to 5 s.
