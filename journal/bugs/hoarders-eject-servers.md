# `hoarders-eject-servers`: six accounts that saved up their inputs had three servers of four ejected

Mended, with [`one-player-ejects-servers`](one-player-ejects-servers.md), which has the cause, the tests and the cost. The tester's case has not been run again on real processes.

A tester, a model, found it with steps of 150 µs. Six accounts in one shard sent their legal inputs together, twice a second. That is a burst, whether it takes one pass or several.
