# A fresh token during a login ended the client as replaced

Mended. A login that takes the place of another remembers that the other's cookie has gone out.

## How it showed

A game that called `set_token` in the round trip after the cookie had left saw `Replaced`, though nobody else had logged in. That happened in 1 of 2,000 runs with faults.

## Cause

`set_token` started a new login, which had no cookie. The client then believed the notice that its own earlier login had caused.

## Fix

`Login::follows_cookie` passes from each login to the next, however many tokens are set.

## Tests

`a_fresh_token_in_the_middle_of_a_login_does_not_end_the_client`.

## Cost

None.
