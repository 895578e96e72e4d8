# `returned-relay-found-late`

Mended. A page found a relay that had been away for 25 s up to 5 s after its return. If the other relay was stopped meanwhile, it paused for about 3.5 s.

## How it showed

A tester, a model, found it with real processes and a rolling reboot of relays, in 3 runs of 3. It was what [`restarted-relay-stays-dead`](restarted-relay-stays-dead.md) had left.

## Cause

A link tried a WebSocket every 500 ms, for ever. The gaps fit Chromium's throttle, which holds each new WebSocket of a page back for 1 to 5 s once about 16 have failed.

## Fix

After one failure, a link tries its transports again only once the gateway answers a fetch of `/certificate`, and has room.

A page's policy may forbid that fetch, or a proxy may not pass it. So a page that has never had an answer to one tries as before, and any other tries every 30 s regardless.

## Elsewhere

A dead view server no longer slows the page's other links. WebTransport is tried first again, since no WebSocket is being held back.

## Tests

`an absent gateway costs few WebSockets, and is found within a second of its return`, in `web/tests/links.test.js`.

## Cost

One more fetch before each later attempt, and one for a page that uses only WebSockets.
