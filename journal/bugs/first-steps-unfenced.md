# `first-steps-unfenced`: a player can pass a guard before its first offer

Mended. It needed a new player who spawns within about 2 m of the guard, or a player who rested alone where guards now stand.

## How it showed

Seeds 168, 177 and 188 of `sim --contact wall`, among the first 200, had no fault. In each, a cheat spawned 1.5 m from the guards and spent its head start at once.
It was beyond their centres at its 26th or 27th tick, before any offer had reached it.

## The cause

A login was [fenced](../decisions/contact.md#what-the-simulator-found) only if the player had an offer when it rested. Nothing held any other player until a view server had found it.

## The fix

While view servers are being fed, every solid player's login gets a fence with no room. Its first state waits for its first offer, so an honest client never meets that fence. [The decision](../decisions/fence.md#logins) has the options.

## Tests

`no_cheat_keeps_the_guards_out_of_its_offers` plays those three seeds and `sim --contact cheats`. On real servers, `one_who_last_played_alone_cannot_log_in_and_run_through` tries it, and `an_honest_player_who_runs_as_it_logs_in_is_not_corrected` checks the price.
