# `cold-spare-relay`

Mended. On a long link, a relay's death could pause a page for 2.5 s.

A tester, a model, found it with real processes. It takes one ordinary fault, a relay's crash.

## How it showed

A page has a round trip of 250 ms and two relays. The spare's gateway drops the idle page every 10 s, and the page needs about 2 s to connect again. If the relay in use dies just after such a drop, the page pauses for about 2.5 s, gets about 200 fillers, and is corrected. If it dies 5 s later, the pause is 0.7 s and there is no filler. Among many pages, some will always be in that gap.

Runs that showed it: 3 of 3, and 0 of 3 with the later kill.

## The promise

T3: "Across any single fault, the worst session pauses for 2 s at most" (`docs/concepts/promises.md`). After a relay's death, players move after "120 ms of silence" (`docs/operate/relays.md`).

## Cause

`ConnectionSlot::receive` in `crates/gateway/src/connection_slots.rs` ends a link on which the cluster has said nothing for 10 s, and a healthy client sends nothing to its spare relay. `Link.#keepOpen` in `sdk/js/src/link.js` then waits 500 ms, fetches the certificate's hash again, and goes through QUIC's retry, its handshake and the session's request.

## Fix

A `Link` opens the successor of an idle connection before the gateway ends that. Where connecting took over 500 ms, the page also opens a link to one spare relay before it needs it.

## Tests

`an idle link always has a connection that its gateway has not yet ended`, in `web/tests/links.test.js`.

## Cost

An idle link connects every 5 to 9 s, not every 11. A page on a long link takes a slot at two gateways.
