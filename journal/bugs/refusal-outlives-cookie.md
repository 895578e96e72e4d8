# `refusal-outlives-cookie`

Mended. If its token expired during a spell of heavy loss, a client could play on normally while its status stayed `Refused`.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3, while attacking the fix for [`refused-while-playing`](refused-while-playing.md). It struck 4 to 6 clients of 200, until their game gave them a token.

## Cause

The login beside the silent connection got its cookie before the expiry, and its refusal after. `Client::drop_needless_login` spared any login whose cookie had gone out, although this one would send nothing more.

## Fix

A login that has been refused for good is dropped, with its refusal, once the old connection is answered.

## Elsewhere

Such a client also ignored a Notice that it had been replaced, which went by that login.

## Tests

`a_login_whose_token_expires_after_its_challenge_leaves_no_refusal_on_a_client_that_plays`, in the node's `other_ways`.

## Cost

None.
