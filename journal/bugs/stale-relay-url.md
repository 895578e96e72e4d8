# `stale-relay-url`

Mended. A page never took up a relay's new URL.

A tester, a model, found it with real processes. It takes an operator's act.

## How it showed

A relay is restarted with another `--browsers` port, and the backend gives the new URL from then on. The page fetches six tickets with that URL in 60 s, and is still `searching`. With the same port, it plays again within a second. A new host name, or a move from `http` to `https`, should have the same effect.

Runs that showed it: 3 of 3, and 0 of 3 with the same port.

## The promise

The page "reconnects by itself", and "calls your `ticket` function" again when it needs to (`docs/build/browser.md`). A ticket has, "for each relay that the token names by its UDP address, the URL at which it takes browsers" (`sdk/js/src/index.d.ts`).

## Cause

`linkTo` in `sdk/js/src/worker.js` makes one `Link` for each UDP address, with the URL of that moment, and keeps it for the life of the page. `take` stores the new URLs, and never compares them with those links.

## Fix

`reconcileLinks` closes each link whose URL the ticket no longer gives, unless it has brought something in the last 2 s. The next packet opens one to the new URL.

## Elsewhere

That covers view servers, and ends the links to endpoints that a ticket no longer names.

## Tests

`a page that is sent to a view server which it has no URL for`, in `web/tests/links.test.js`.

## Cost

None.
