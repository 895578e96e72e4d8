# `suspended-together`: a host woke, and confirmed in an era that had ended

Partly mended. A virtual machine that resumes with all its clocks as they were can still confirm for up to 2 s.

## How it showed

A host with two servers of five was suspended, and their loss was accepted. When it woke, the old leader confirmed 1 to 11 commands in the ended era, for up to 0.27 s.

## Cause

A worker's time came from the monotonic clock, which stands still during a suspension. So its lease had not run out, and it knew of no absence.

## Fix

A worker counts time by `CLOCK_BOOTTIME`. A hypervisor's pause stops that too, so it also reads the wall clock in every pass, before it commits.
If that has gained 0.6 s or more, the worker is in doubt as after any absence, and no lease from before the jump counts.

The doubt alone would not do. It ends when the map is current, and a leader that then learns of an accepted loss keeps the lease that it had. Nor is the worker's own time moved on: that would give every player credit for a clock that was only set right.

## Tests

In the node's `losses`: `servers_whose_clocks_stood_still_through_an_accepted_loss_confirm_nothing`, and `play_goes_on_after_a_jump_of_the_wall_clock_with_the_coordinator_or_without`.
No test of ours suspends a machine. The choice of clock was checked with real processes, under a library that stops the monotonic one.

## Cost

Two more readings of a clock in each pass. When a server's wall clock is set forward, its replies wait for one write to the coordinator, or for a second if that is away.

## What is left

A guest that resumes with all its clocks as they were confirms until its wall clock is set, the news arrives, or its lease runs out. Nothing in it differs from a machine that was never paused, so only asking a majority before every reply could help.
[The guide](../docs/going-back.md#a-machine-is-suspended-or-paused) says to power such a machine off before its loss is accepted.

## The attack

A second reader read the code for a clock that is stepped, either way or in the middle of a pass, and found only the pause that is named under Cost. No real clock was stepped.
What is left is open, since a design could notice it: a leader could ask a majority before each reply. That was not tried, because most of the cluster would then take part in every reply.
`known_issues::servers_that_were_paused_with_all_their_clocks_confirm_nothing_after_an_accepted_loss` is expected to fail.
