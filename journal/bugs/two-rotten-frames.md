# `two-rotten-frames`: the same last frame, damaged on two disks

Mended.

## How it showed

With `node.saved = "disk"`, two servers lost power just after a command was confirmed, and the last frame of each disk was damaged. The command was `lost`, with no stall.

## Cause

The head is not synced with each frame, so after a loss of power it may not count the last one. A last frame that fails its checksum then looks torn, and is cut off.

## Fix

With `saved = "disk"`, each frame is followed by a copy of itself, in the same write and sync. The copy lies where the next frame will go, so it takes no lasting room. Only the last frame needs one: damage to an earlier one shows by the frames after it.
A disk that opens with a bad last frame and a whole copy writes the copy in its place. If the frame was only torn, that completes a write which nobody had been told of, and is as safe as cutting it off.

| Option | Why not, or why |
| --- | --- |
| Sync the head before confirming | Two syncs in a row for every reply |
| Take no two disks for proof if both end in a bad frame | An ordinary loss of power could stall shards |
| **A copy in the same write** | Chosen. It heals, and needs no further sync |

## Tests

In the disk's tests: `damage::a_last_frame_that_rots_after_a_loss_of_power_is_mended_from_its_copy`, and `crashes::a_frame_that_is_torn_with_its_copy_is_whole_or_cut_off`.

## Cost

With `saved = "disk"`, twice the bytes are written. In the example `sync_cost`, with frames of 3 KB, the median wait was 355 and 310 µs without the copy, and 326 and 303 µs with it (the last round of two runs each, on one machine).
A disk that is short of bandwidth will feel it. Older disks read as before.

## What is left

If the frame and its copy are both damaged, on both disks, and both heads lag, the bytes are those of two writes that a loss of power tore. The shard must resume after that, so it cannot refuse here.

## The attack

Two clusters went through 14 rounds of kills each, and disks of `9de5545` were opened after a crash. Every player was kept. By reading, neither a stale copy nor a repair that is cut short harms a frame.
What is left needs four bad blocks. Syncing the head would notice it, and it is part of [the last second](two-old-disks.md#what-is-left) that disks can lose.
