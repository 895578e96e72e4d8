# `slow-disks-false-survival`: with slow disks, `status` said that a crash would be survived, and it was not

Mended, with [`slow-disks-bar-takeovers`](slow-disks-bar-takeovers.md), which has the cause, the test and the cost.

A tester, a model, found it with two crashes, 12 s apart. `status` counted every server that was up as a possible follower, though none would take a snapshot. Now each does, so the count is right.
