# `first-steps-unfenced`: a player can pass a guard before its first offer

Open. It needs a new player who spawns within about 2 m of the guard, or a player who rested alone where guards now stand.

## How it showed

Seeds 168, 177 and 188 of `sim --contact wall`, among the first 200, had no fault. In each, a cheat spawned 1.5 m from the guards and spent its head start at once.
It was beyond their centres at its 26th or 27th tick, before any offer had reached it.

## The cause

A login is [fenced](../decisions/contact.md#what-the-simulator-found) only if the player had an offer when it rested. Nothing holds any other player until a view server has found it.

## A cure that is not built

Every other solid player could get a fence of `core_mm` while view servers are feeding. That is too little room to pass a body.
An honest player who runs at once would then be corrected whenever its first offer took over about 150 ms. How often that happens has not been measured.
