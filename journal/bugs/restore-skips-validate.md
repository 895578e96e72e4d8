# `restore-skips-validate`

Mended. A backup from a wide level was restored after a patch to a narrow one, and its players played from outside the level.

A tester, a model, found it. [`moved-after-dry-run`](moved-after-dry-run.md) has the cause, the fix and the test. Such a player is restored, and quarantined at its login.
