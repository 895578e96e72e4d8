# `unread-answers-fill-gateway`

Open. One stranger who reads no answers can hold every TCP connection of a gateway, or of a server's `/healthz`.

A tester, a model, found it with real processes. It takes one stranger at one address, with no token.

## How it shows

The stranger sends many requests for `/certificate` on each connection, each with a chunked body of one byte, and reads nothing. With a share of about 50, it held all 512 connections of the port. All 10 WebSockets from another address were then turned away. The script as it stands showed this in 3 runs of 3, and in 0 of 3 with one request on each connection. Requests without a body did not show it. The script gives the relay 2,048 descriptors; with more, the stranger needs more connections.

## The promise

"At a gateway, one address displaces only its own once it has its share" (SECURITY.md). It may have a quarter of the browsers, "and about twice as many TCP connections" (docs/browser.md).

## Cause

`Client::answer` (crates/http/src/lib.rs) calls `begin_request` as soon as a request's headers are read. A connection that is busy is never evicted, and `Connections::admit` counts only idle ones against an address. From the behaviour, the unread body makes hyper read the next headers while it cannot write, so that request stays in progress.

The same requests, without any secret, shut out a server's `/healthz` for 8 tries of 8 in one run. An earlier, hastier run did not.

## Proposed cure

Count all of an address's connections against its share. Let one that only waits for its client to read be evicted, unless it has shown a secret. That must cover a server's `/healthz` too.

## Test

[Its script](../../testing/reproductions/guards/unread-answers-fill-gateway.py) is expected to fail. It shows only in some runs.
