# `full-core`

Open. Five players whose steps take just under 2 ms fill a worker's core, and its other players get their replies after more than 20 ms.

## How it showed

It is what [`slow-step`](bug-slow-step.md) left. With five steps of 1.9 ms in every pass, a neighbour whose own step is cheap waits 28.5 ms for each reply.

## Cause

Each of those steps is within its allowance, so it counts as load. Long calls may take 20 ms of a pass, and a reply waits for three passes: the one in which its input arrives, the one that steps it, and the one that hears of its commit.

## The attempt

Long calls were given 4 ms of a pass, and no step beyond that. The neighbour was then on time, but the costly players no longer kept up with the clock, and nor did the honest players of a costly game after a takeover.
One of ten slow players was not quarantined in time either. Three tests failed, so it was undone: an input that finds no time is dropped until its client sends it again, and the first in the queue take the whole budget.

A lower allowance only raises the number of players that it takes, and would quarantine honest ones.

## Tests

In `crates/node/tests/behaviour/slow_steps.rs`, on clocks that move by hand. `players_who_fill_a_core_within_their_allowance_make_no_neighbour_late` is expected to fail.
`players_who_fill_a_core_within_their_allowance_cost_nobody_an_input_even_in_a_crash` passes: everybody keeps up, and nobody is quarantined or given a filler.

## What is left

All of it. A worker would have to keep costly players' inputs, and step them in turn, a few in each pass. That has not been tried.
