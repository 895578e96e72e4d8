# `ignored-keys`

Open. A route that takes no query, or no body, ignores one and answers with success. So `?expires=` on a command does nothing.

A tester, a model, found it with real processes. It takes plain use, with a key in the wrong place. It is a neighbour of the mended `misspelt-keys`.

## How it shows

A route that has no query ignores any query, and one that has no body ignores any body. So `/v1/players/7/commands?expires=5` takes an expired command for an offline player, and a release with its options in the body gets 204.

Runs that showed it: 4 of 4, and 0 of 3 with the keys where the routes look.

## The promise

"A key that the route does not know is refused by name" (`docs/api.md`).

## Cause

Only the extractors of each handler in `server/src/http/` refuse keys, and a handler without one never looks.

## Elsewhere

The operator's routes.

## Proposed cure

Refuse, in one layer, a query or body that the route does not declare.

## Test

[Its script](../../testing/reproductions/store/ignored-keys.py) is expected to fail.
