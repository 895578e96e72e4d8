# A twentieth check of the replaced tests

A reader who did not write it read `9eb8aa2`, with which the lab dates a poisoned server's fault from `at_s`, or from 0.2 s before its end, and no longer from that end.

**The old judgement was wrong:** [T1](../../docs/concepts/promises.md) leaves out a session whose owner a fault has hit, and S12 allows the loss of that server, but `poison-loop` timed the inputs of the 78 ms in which the owner already hung. They were enough for its 1.12% of late inputs.

**The new one is as strict:** it spares only that server's inputs, for 0.2 s at most and never before the poison is due, it times them again as much sooner afterwards, and it changes no limit.
