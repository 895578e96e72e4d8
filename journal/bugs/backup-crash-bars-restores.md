# `backup-crash-bars-restores`

Mended. One state that crashed the migration had every later restore refused.

A tester, a model, found it in the first fix of [`restore-skips-dry-run`](restore-skips-dry-run.md). A crash is now reported under a hash of that state. Its test is `testing/reproductions/backup-crash-bars-restores.py`.
