# `empty-variable-ends-upgrade`

Mended. If servers of `9f52cbd2` had an empty `SUREFOOT__ZONE`, the upgrade's check passed, and then every server exited with the world closed.

A tester, a model, found it with real processes. It takes `SUREFOOT__ZONE=`, whose value is that setting's documented default.

## How it showed

At the switch each server says "bad SUREFOOT__ variable: `zone` is empty", and exits. `patch` gives up with 0 of 16 shards served. It is a regression of `ac0d8050`. The changelog lists the refusal among the mends, and not among the steps of the upgrade.

Runs that showed it: 3 of 3. Without the variable, 0 of 1. To the build from before the fix, 0 of 1.

## The promise

A patch upgrades Surefoot itself (P11), closes the world for a few seconds (P9), and "refuses beforehand what would fail at the switch" (CHANGELOG.md).

## Cause

`Config::load` (server/src/config.rs) now refuses what the old release took. Old servers have no rehearsal, and `patch` does not have their environment.

## Fix

An empty variable or `--set` counts as none for `zone`, `admit_build`, `xdp_interface` and `log.filter`. The file's value stays, so [`empty-zone-passes`](empty-zone-passes.md) stays mended.

We did not do that for every setting: an empty `node.saved`, which was always refused, would silently keep less. Nor do we refuse just those that override a value, since an upgrade would still end servers whose files name a zone.

## Elsewhere

Other empty values are still refused. By reading, `9f52cbd2` could run with some, such as `data` or `coordinator.prefix`. To ignore those would move a server to another directory or cluster. `patch` cannot see an old server's environment, so such a server still exits at the switch. The changelog's steps for the upgrade say to remove them first.

## Tests

`a_server_with_an_empty_zone_starts_and_keeps_that_of_its_file`, in `sdk/host/tests/tally/patches.rs`.

## Cost

A server whose file's zone was overridden by an empty one is in that zone after the upgrade.
