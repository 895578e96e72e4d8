# `slow-disks-spoil-seals`: with slow disks, a crash of the game on several servers lost confirmed steps

Mended. A seal waits for as long as its disk goes on writing.

A tester, a model, found it with real processes. Three servers had disks of half the speed that they needed, and the game crashed on one player at each. No disk was sealed and all 16 shards stalled. After `accept-loss`, 147 of 150 players had lost up to 7.5 s. That breaks S12.

## Cause

A watchdog gave the seal 2 s, whatever the backlog. An orderly stop had the same mistake with 8 s, and then exited with 1.

## Fix

The journal counts each write as it returns (`disk/src/progress.rs`). The watchdog, a start afresh, an orderly stop and a patch's switch all wait until that count has stood still for 8 s (`server/src/worker/disks.rs`).

The bytes of the backlog would not do as that sign. They fall once for each frame of 4 MiB, which takes a slow disk longer than any patience.

## Test

`a_seal_waits_for_a_slow_disk_and_not_for_a_stalled_one`.

With real processes, all three disks were sealed after 13 to 16 s, and nothing was lost. The tester's script stopped restarting servers once two had ended, so it left the third down and the shards waited for that one. It was changed to restart all three.

## Cost

A server ends only once its backlog is written, so shards that need its seal stand for that long.
A server whose disk has stalled ends after 8 to 16 s, where a watchdog took 2 s. Its shards fail over meanwhile. A supervisor that kills a stopping server after its own time limit still leaves a very slow disk unsealed.
