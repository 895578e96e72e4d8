# `patch-never-names-resume`

Mended. If shards stalled while the world was closed, `patch` only ever said to run it again, which could not help.

A tester, a model, left it as a lead.

## Cause

One advice served for every failure after the switch.

## Fix

When shards are not served after the switch, `patch` also names what ends a stall: the servers, room on their disks, and `surefoot resume`.

## Elsewhere

A model filled one, two or all of the servers' disks before and during a patch, in six runs. No player's state was wrong, and no command was lost.
If too few disks have room, `patch` refuses, or shards stall after the switch until they have some. `status` then calls those disks "no proof". A server whose disk had failed before exits with 1 at the switch.

## Tests

`a_loss_of_power_while_the_world_is_closed_needs_only_resume`, in `testing/end-to-end/server/patches.rs`.

## Cost

None.
