# `dry-run-skipped`

Mended. If only migrations or `validate` had changed, the dry run tried nobody, and said that it could take every player.

A tester, a model, found it with real processes. It takes plain use.

## How it showed

Version 2 is open, and its offline players and its fact are still saved in version 1. The next build has the same version and steps, but other migrations, which fail. `patch --dry-run` tries nobody, prints "This build could take every player", and exits with 0. The patch succeeds too. Then all ten players got 409 and were quarantined, and no player knew the fact any more, although the API listed it. Right is a refusal that lists them. The guide leads to just this path: "Patch again with a mended migration". So does removing the code for an old version. Its excuse under "Upgrading Surefoot" is only for the same game.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"the new build is tried on every online and saved player" and "The patch is refused if it fails on any" fact (docs/operate/patching.md, W1).

## Cause

`Run::check` (crates/server/src/cli/patch/stages.rs) returns early if `old == new`. An `Identity` covers a sample of steps, and none of `migrate`, `migrate_command`, `migrate_fact` and `validate`.

## Elsewhere

By reading: a migration that crashes or loops passes in the same way, and would end a server for each player. So does a stricter `validate`, or a rule that the sample misses.

## Fix

Every patch makes the dry run, and fences the facts. Only the way back to the release that was last open makes none, since nothing has been saved meanwhile.

That covers crashes, loops and a stricter `validate` too. A build that `admit_build` lets in is not tried, as the operator vouches for it. `up` admits its own build in that way if the identity is the same.

## Tests

`the_dry_run_tries_a_build_in_which_only_the_migration_differs`, in `sdk/host/tests/tally/validation.rs`.

## Cost

An upgrade of Surefoot now reads the whole store first, during play: 21 s for a million players. It is refused if the game has saved states that its own `validate` forbids.
