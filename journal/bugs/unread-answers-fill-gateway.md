# `unread-answers-fill-gateway`

Mended. One stranger who read no answers could hold every TCP connection of a gateway, or of a server's `/healthz`.

A tester, a model, found it with real processes. It takes one stranger at one address, with no token.

## How it showed

The stranger sends many requests for `/certificate` on each connection, each with a chunked body of one byte, and reads nothing. With a share of about 50, it held all 512 connections of the port. All 10 WebSockets from another address were then turned away. The script as it stands showed this in 3 runs of 3, and in 0 of 3 with one request on each connection. Requests without a body did not show it. The script gives the relay 2,048 descriptors; with more, the stranger needs more connections.

## The promise

"At a gateway, one address displaces only its own once it has its share" (SECURITY.md). It may have a quarter of the browsers, "and about twice as many TCP connections" (docs/build/browser.md).

## Cause

`Client::answer` (crates/http/src/lib.rs) calls `begin_request` as soon as a request's headers are read. A connection that is busy is never evicted, and `Connections::admit` counts only idle ones against an address. From the behaviour, the unread body makes hyper read the next headers while it cannot write, so that request stays in progress.

The same requests, without any secret, shut out a server's `/healthz` for 8 tries of 8 in one run. An earlier, hastier run did not.

## Fix

Only a request that shows one of the port's secrets makes its connection busy (`Listener::sparing`). Any other connection keeps its place among the idle, whatever it asks. So it counts against its address's share, and gives way to a newcomer in the order of its arrival.

## Other ways

Evicting only those that wait for their client to read would not do: a stranger who reads can keep `/healthz` in progress nearly all the time, since that waits for a worker.

## Elsewhere

The rule is in the listener, so it holds for `/healthz` and `/metrics` on servers, relays and view servers too.

## Tests

`a_strangers_requests_in_progress_neither_fill_the_port_nor_exceed_its_share`, in `crates/http/tests/silence.rs`.

## Cost

At a full port, a health check or a scrape on an old connection can be cut short. A secret is checked twice for each request.
