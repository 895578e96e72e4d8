# `fact-after-dry-run`: a fact that was put during a patch's dry run reached nobody

Mended. A tester, a model, put a third overlapping fact while `patch` was trying 40,000 players for a version with two slots. The patch succeeded, and no player learnt that fact.

## The cause

The facts were tried once, first of all, while the world was open.

## The fix

`patch` closes the world, and [fences the log](stale-server-puts-fact.md). If any fact has changed since the dry run, it tries them all again. If that fails, it opens the world on the old build. This covers a `migrate_fact` that fails, too.

A world whose facts keep changing therefore stays closed for one more trial of them.

## Test

`a_fact_that_is_put_during_the_dry_run_is_tried_too`, in the host's `rover`.
