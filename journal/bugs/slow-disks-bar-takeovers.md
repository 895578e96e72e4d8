# `slow-disks-bar-takeovers`: with slow disks, a freeze of half a second stopped players for over 40 s

Mended. A worker takes a snapshot however far behind its disk is.

A tester, a model, found it with real processes. Five servers had disks of half the speed that they needed. Two were frozen for 0.5 s, 12 s apart, and up to 42 of 250 players stood for as long as the disks were slow. That breaks T3.
Two stops at once had shown the same before, with pauses of 18 and over 85 s.

## Cause

A worker took no piece of a snapshot while over 16 MiB waited for its disk. The journal begins to leave out what checkpoints replace only at 32 MiB. So a slow disk came to rest above the refusal, and no shard got a new follower.

## Fix

The refusal is deleted. Copies are paced already, and a snapshot is a checkpoint, which replaces the backlog before it. To refuse only near the bound would set the same trap higher.

The bound had a trap of its own, found by reading: a disk with 256 MiB waiting had failed for good, and play stopped once all had. A disk now calls itself full from 224 MiB until it is back at 128 (`Disk::poll`).
Its worker is in `disk_trouble` and confirms nothing meanwhile, so play pauses and goes on by itself.

A first try began that pause at 192 MiB. The test of a disk with a third of its speed reaches that, and it is sound there.

## Tests

The simulator's disk now has the journal's own `Backlog`, and a speed in bytes. In `shards_are_repaired_and_taken_over_while_every_disk_is_far_behind`, 300 players of Heavy play on such disks through two crashes. With the refusal, a player paused for 6.5 s, until the disks were quick again.

`a_disk_that_is_too_slow_pauses_its_worker_and_never_fails` tests the bound, on real files. No real cluster has been run up to it.

## Cost

A repair adds its snapshots to a backlog that is long already. A follower still logs while its own disk pauses it, so its disk can fail if the others go on committing and nobody replaces it.
