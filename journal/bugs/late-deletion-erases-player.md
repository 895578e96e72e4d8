# `late-deletion-erases-player`: a deletion's late copy erases a new life

Mended. A tester, a model, found it on real servers at `04a29ea8`. With a deadline of two minutes, a first try that came after 65 s erased a player with 6,500 new steps.

It has the cause, the fix and the tests of [`late-copy-outlives-key`](late-copy-outlives-key.md).
