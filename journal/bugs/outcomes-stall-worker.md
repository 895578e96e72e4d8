# `outcomes-stall-worker`

Mended. Thousands of slow migrations of commands passed the dry run, and then deposed leader after leader.

A tester, a model, found it in the first fix of [`waiting-commands-end-server`](waiting-commands-end-server.md). They are one guarded call again, which the dry run refuses. Its test is `testing/reproductions/outcomes-stall-worker.py`.
