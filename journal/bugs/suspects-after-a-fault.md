# `suspects-after-a-fault`

Mended. After servers had frozen, honest players were in `/v1/suspects`.

A tester, a model, found it with real processes. Two servers of three were frozen for 4 s, and about one player in sixty was then listed.

An outage of over 2.5 s costs credit, so a client's backlog can be ahead of it. [`honest-suspects`](honest-suspects.md) has the same cause, and the fix and its tests.
