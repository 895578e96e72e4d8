# `replaced-or-kicked-untold`

Mended. A client that missed one datagram logged in again, and threw the player's new device out.

## How it showed

A player moved to a second device, and the notice to the first was lost. The first fetched a fresh token and logged in, and the second ended as `Replaced`. A kicked client came back in the same way. A device that sleeps always misses the notice.

## Cause

The notice was sent once, and nothing remembered it. The old client was then refused with `Superseded`, which only asks for a new token.

## Fix

A client that logs in again by itself names the stamp of its last Welcome. A session remembers the last login that a new client, a kick or a deletion has ended (`Session::dismiss`), in its replicas and in its row. A Join that resumes that login, or an earlier one, is answered with `Dismissed`, whatever its token, and the client ends as the notice would have made it.

Only a *new* client's login moves that mark. Comparing with the last login of any kind would end a client whose own Welcome had been lost.

The lab's cheat with two clients now forgets its login, so that it fights for the session as hard as before.

## Tests

In `crates/node/tests/behaviour/missed_news.rs`: `a_client_that_missed_its_replacement_ends_and_does_not_throw_the_new_one_out`, `a_client_is_told_of_its_replacement_after_a_failover_and_an_eviction` and `a_client_that_missed_its_kick_or_deletion_ends`. `a_client_whose_own_logins_went_unanswered_is_not_taken_for_replaced` guards against the opposite mistake. Both reproductions with real servers now end rightly.

## Cost

A row grows by 17 bytes once its player has had two clients, and such a login adds an entry of a few bytes to the log. The Join uses 13 bytes of its padding, and there is a new type of Answer. Older clients never get it, and behave as before.

## What is left

A cheat can always pass for a new client. Only withholding its tokens keeps it out.
