# `teleport-cannot-free`

Mended. Validation at login locked out players whom a teleport and a release used to free.

A tester, a model, found it in the first fix of [`moved-after-dry-run`](moved-after-dry-run.md). That fix was undone. Its test is `testing/reproductions/migrations/teleport-cannot-free.py`.
