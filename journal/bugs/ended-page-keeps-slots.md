# `ended-page-keeps-slots`

Mended. A page that was kicked, replaced or quarantined kept a connection slot at each of its gateways, for as long as it stayed open.

A tester, a model, saw it once with Chromium: 25 s after a kick, the page still held a slot at each of two relays.

## Cause

A `Link` stays connected until it is closed, and replaces a connection just before its gateway would end that as idle. Only `leave` closed the links, by ending the client's thread.

## Fix

`sdk/js/src/worker.js` closes every link once the client's status is one of the three endings. No ended client sends again, so none is reopened.

## Elsewhere

A client that is refused keeps its links, since it goes on trying, or waits for a ticket. Native clients hold no slot: a relay forgets an address that is silent.

## Test

`a page whose play has ended gives its gateways' slots back`, in `web/tests/links.test.js`, failed before.
