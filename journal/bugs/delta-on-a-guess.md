# `delta-on-a-guess`: the checker blamed a server for its own wrong guess

Mended. It was the checker's, and no state was wrong.

## How it showed

Puck's seed 359 broke S5 with "the reply holds no state", under a simulated backend that repeated more commands than today's.

## Cause

A cheat sent two payloads for tick 386, and a teleport at 388 wiped out the difference. The reply for 397 overtook those before it, so the checker guessed the first payload, while the server had taken the second.
The reply for 387 then came before that for 386. The checker laid its delta over the guess, and missed its digest.

## Fix

If a late reply spans only unseen states, and its digest is not the guess's, the checker searches for payloads that give the digest, as it does for a bare one. If none do, that is still a violation.
So is a wrong delta whose digest is the guess's.

## Tests

`a_delta_from_a_state_that_was_guessed_wrongly_is_not_blamed` and `such_a_delta_is_blamed_if_no_payloads_lead_to_its_digest`.
