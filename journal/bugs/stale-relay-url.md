# `stale-relay-url`

Open. A page never takes up a relay's new URL.

A tester, a model, found it with real processes. It takes an operator's act.

## How it shows

A relay is restarted with another `--browsers` port, and the backend gives the new URL from then on. The page fetches six tickets with that URL in 60 s, and is still `searching`. With the same port, it plays again within a second. A new host name, or a move from `http` to `https`, should have the same effect.

Runs that showed it: 3 of 3, and 0 of 3 with the same port.

## The promise

The page "reconnects by itself", and "calls your `ticket` function" again when it needs to (`docs/browser.md`). A ticket has, "for each relay that the token names by its UDP address, the URL at which it takes browsers" (`sdk/js/src/index.d.ts`).

## Cause

`linkTo` in `sdk/js/src/worker.js` makes one `Link` for each UDP address, with the URL of that moment, and keeps it for the life of the page. `take` stores the new URLs, and never compares them with those links.

## Elsewhere

View servers' URLs go the same way. Links to relays that later tickets no longer name are never ended, and try again twice a second. This is a neighbour of `client-never-asks-for-a-token` and `browser-cannot-follow-a-new-view-server`.

## Proposed cure

Give `Link` a way to end, and have `take` end each link whose URL has changed.

## Test

[Its script](../../testing/reproductions/clients/stale-relay-url.py) is expected to fail.
