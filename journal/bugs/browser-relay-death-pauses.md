# Over WebSocket, a relay's death paused a player for 3.6 s

Mended. Every link of a page first tries the transport that last worked.

## How it showed

A browser on a network that drops UDP had two relays. When one was killed, states paused for 3.6 and 3.7 s, with over 360 fillers and a second login.

## Cause

The gateway drops the idle link to the spare relay every 10 s. The page then tried WebTransport for 3 s again before each WebSocket.

## Fix

`provenTransport` in `sdk/js/src/link.js`. The same kill then paused Chromium for 0.59 s.

## Tests

The first test of `web/tests/links.test.js`, against a made-up network and clock.

## Cost

A page that has fallen back to a WebSocket stays with it for as long as that works.
