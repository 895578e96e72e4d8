# `restarted-relay-stays-dead`

Mended. If relays were restarted within 10 s of each other, pages paused for about 7 s.

A tester, a model, found it with real processes. It takes an operator's act, a rolling restart of relays.

## How it showed

A page has WebTransport links to two relays. The operator restarts the spare one, waits for `/readyz` and 2 s more, and stops the other. The page pauses for about 7 s, gets over 500 fillers, is closed by its server, and logs in again. Without the restart it pauses for under 0.2 s.

Runs that showed it: 3 of 3, and 0 of 3 without the restart.

## The promise

R1: when a relay dies, its players "move to the first through which their server answers. There is no new login". When one restarts, "it has no state worth keeping" (`docs/operate/relays.md`). T3 allows a pause of 2 s.

## Cause

On SIGTERM, `Relay::run` in `crates/server/src/relay` exits without closing its QUIC connections. The new process has another key for stateless resets, so the browser cannot believe those. An idle link sends nothing while the port is closed, and so draws no ICMP error either. `Link` in `sdk/js/src/link.js` then writes into the dead session until its idle timeout of 10 s.

## Fix

The page [replaces a connection that does not answer](silent-websocket.md), after about half a second.

## Elsewhere

That needs no word from the gateway, so it also covers a crash, a view server, and a path that filters ICMP.

## Tests

`beside a silent connection a second is opened`, in `web/tests/links.test.js`.

## Cost

As for that bug.
