# `restore-skips-validate`

Mended. A backup from a wide level was restored after a patch to a narrow one, and its players played from outside the level.

A tester, a model, found it. `restore` now [tries such states first](restore-skips-dry-run.md), and refuses. With `--quarantine`, or by a tool's own import, they played on until the fix of [`moved-after-dry-run`](moved-after-dry-run.md).

Its test is `a_restore_is_refused_if_the_level_has_shrunk_since_the_backup`, in `sdk/host/tests/tally/validation.rs`.
