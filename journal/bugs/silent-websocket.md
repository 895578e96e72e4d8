# `silent-websocket`

Open. A page whose WebSocket goes silent keeps searching, though its relay is in reach.

A tester, a model, found it with real processes. It takes one ordinary fault.

## How it shows

A page plays over a WebSocket, because its network blocks UDP. Its router forgets its connections, and drops segments that belong to none. New connections to the relay work at once. After 90 s the page is still `searching`. It has fetched nine fresh tickets, and still reports its old WebSocket as its transport. Over WebTransport the same event pauses it for about 0.2 s.

Runs that showed it: 3 of 3, and 0 of 3 over WebTransport.

## The promise

"The page tries WebTransport for 3 s and then a WebSocket, and reconnects by itself" (`docs/browser.md`).

## Cause

`Link.#keepOpen` in `sdk/js/src/link.js` reconnects only when `closed` resolves. Nothing in the page closes a link that has gone silent, and the gateway's own close cannot arrive. The wait ends only when the system's TCP gives up, which Linux by default does after about 15 minutes.

## Elsewhere

Links to view servers are the same. Neither `fetch('certificate')` nor the opening of a WebSocket has a time limit. After an outage of 30 s, a page once needed 13 s more to play over WebTransport, and once 7 s over a WebSocket.

## Proposed cure

Open a new link beside one that has been given packets and has brought nothing for about a second, and keep whichever answers. Put a time limit on every step of connecting. That would cure `restarted-relay-stays-dead` too. A silent cluster looks the same, so back off, and keep at most two links to an endpoint.

## Test

[Its script](../../testing/reproductions/clients/silent-websocket.py) is expected to fail.
