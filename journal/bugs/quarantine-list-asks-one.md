# `quarantine-list-asks-one`

Mended. `surefoot quarantine` gave up if its first server was cut off, though the others had the whole list.

A tester, a model, found it in the fix of [`one-fails-the-list`](one-fails-the-list.md). The command now asks each server before it settles for a part. That bug's test covers it.
