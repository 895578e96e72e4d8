# `slow-disk-opens-walls`: with slow disks, honest players walk through guards

Open, and partly mended. A tester, a model, found it on the real programs of `ee824dc8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** `node.saved = "disk"` and one ordinary fault: syncs of 150 to 200 ms, on one server or on all.
- **Promise:** C1.
- **Runs:** with all disks slow, 20 of 20 passed, 1.8 s after the onset, while replies went on with pauses of 0.4 s at most. With **one** slow disk, that server's 2 to 4 walkers passed in 5 of 11 tries: it steps aside after 1.5 s, which is also an offer's life. The script tries one and then all, and failed in 4 of 4 runs. The control (60 ms) passed in 2 of 2, and so did 100 ms. With `saved = "memory"`, syncs of 2 s did no harm.
- **Cause:** steps 1, 2 and 4 of [`shortage-opens-walls`](shortage-opens-walls.md). A read waits for up to two syncs.
- **Cure to try:** as there.

## What was tried

The owner now [renews a player's last offer](stall-opens-walls.md) for as long as view servers ask it for frames. In two runs after that, nobody passed with one slow disk. With all slow, 4 and 7 of 20 did.
A view server still forgets a shard that has not been read for 2 s, and makes offers without its bodies.

To keep such a shard's players for as long as it is led would also keep one who has been kicked or has hidden meanwhile. So a late read must go out in a later round, which has not been built.

## Test

[Its script](../../testing/reproductions/slow-disk-opens-walls.py), which is expected to fail.
