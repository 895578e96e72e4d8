# `replaced-or-kicked-untold`

Mended. A client that missed one datagram logged in again, and threw the player's new device out.

## How it showed

A player moved to a second device, and the notice to the first was lost. The first fetched a fresh token and logged in, and the second ended as `Replaced`. A kicked client came back in the same way. A device that sleeps always misses the notice.

## Cause

The notice was sent once, and nothing remembered it. The old client was then refused with `Superseded`, which only asks for a new token.

## Fix

A client that logs in again by itself names the stamp of its last Welcome. A session remembers when a new client, a kick or a deletion last ended its logins (`Session::dismissed`), in its replicas and in its row. A Join that resumes an earlier login is answered with `Dismissed`, whatever its token, and the client ends as the notice would have made it.

Only a *new* client's login moves that mark. Comparing with the last login of any kind would end a client whose own Welcome had been lost.

The lab's cheat with two clients now forgets its login, so that it fights for the session as hard as before.

## Tests

In `crates/node/tests/behaviour/missed_news.rs`: `a_client_that_missed_its_replacement_ends_and_does_not_throw_the_new_one_out`, `a_client_is_told_of_its_replacement_after_a_failover_and_an_eviction` and `a_client_that_missed_its_kick_or_deletion_ends`. `a_client_whose_own_logins_went_unanswered_is_not_taken_for_replaced` guards against the opposite mistake. Both reproductions with real servers now end rightly.

## Cost

A row grows by 17 bytes once its player has had two clients, and such a login adds an entry of a few bytes to the log. The Join uses 13 bytes of its padding, and there is a new type of Answer. Older clients never get it, and behave as before.

## What is left

A cheat can always pass for a new client. Only withholding its tokens keeps it out.

## The attack

Two cases broke it, and both are mended. Their tests are in the same file.

- **A loss that takes the client's own login.** The mark was the last login that the session knew of, so a client that had slept through the loss came back and threw the new one out. The mark is now the time of the dismissal.
  After era 0 every new client sets it, which costs 17 bytes in a row. See `a_client_that_slept_through_a_loss_and_then_its_dismissal_ends`.
- **A takeover in the middle of a deletion.** The log could be cut after the deletion's key and before its bar on tokens. The repeat found the key and did no more, and the deleted player logged in again.
  The bars now come first, and a repeat also ends a quarantine. See `a_deletion_that_a_takeover_cuts_short_and_that_is_repeated_bars_clients_and_spare_tokens`.

By reading, we looked for an honest client that is ended wrongly, by a lost Welcome, a late Join or a new token, and found no likely way.
Stamps begin again in a new cluster, so a client that sleeps through `adopt-store` may not be told.
