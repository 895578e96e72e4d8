# `kick-hidden-by-expiry`

Mended. A banned client that missed its notice was told only that its token had expired.

## How it showed

A tester, a model, found it. The player had played for longer than its token's life. Its game asked for a fresh token for ever, and could not say that it was kicked.

## Cause

The leader judged a token's dates before it looked for a dismissal.

## Fix

A Join that resumes a dismissed login gets its dismissal first, while the player is in memory. A client that is still sending learns it within a round trip, from the Reset that its next input draws.

## Elsewhere

A missed replacement is told in the same way. A client that stays away until its player has left memory, some seconds later, still hears only `Expired`, and so does one that missed its quarantine. An expired token must cause no read of the store, or anyone who ever had one could load it.

## Tests

`a_client_that_missed_its_kick_ends_although_its_token_has_expired`, in `crates/node/tests/behaviour/missed_news.rs`.

## Cost

None.
