# When all disks stalled, half of the players stopped

Mended. With `node.saved = "memory"`, a candidate that has no other follower takes one whose disk has stalled.

## How it showed

Every disk stalled for 15 s. After 5 s nearly half of the players stopped until the disks were back, though no reply waits for a disk.

## Cause

The first server to notice handed its shards to servers that noticed 100 ms later. The old leader was fenced, and the candidate accepted no follower in `DiskTrouble`.

## Fix

`recruit` in `replica/candidate.rs` falls back on such members of the old replica set.

## Tests

`play_goes_on_when_every_disk_stalls_at_about_the_same_time`, with 0 to 390 ms between the first stall and the rest.

## Cost

None. With `node.saved = "disk"` play must wait for the disks, and does.
