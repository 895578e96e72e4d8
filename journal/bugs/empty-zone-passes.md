# `empty-zone-passes`

Mended. An empty `SUREFOOT__ZONE` overrode the file's zone. Shards were `protected`, and stalled at a zone's loss.

## How it showed

A tester, a model, found it with real processes. It takes `SUREFOOT__ZONE=`, as a template with an unset value leaves it.

The empty variable silently overrode the right zones in six servers' files. All shards were `protected`, and one zone's death stalled 8 or 9 of 60.

Runs that showed it: 3 of 3. Control 0 of 2.

## Cause

Only the flag `--zone` was checked.

## Fix

In `Config::load`, an empty `SUREFOOT__` variable or `--set` never replaces a value. For `zone` and three others it counts as none, and for the rest it is refused. The first fix refused all, which caused [`empty-variable-ends-upgrade`](empty-variable-ends-upgrade.md).

## Elsewhere

An empty `data` is refused in a file too. The short flags are quoted as JSON, so a path with a combining mark arrives whole. A zone or a path that is only digits is still refused with a clear error, and passes in quotes.

## Tests

`an_empty_variable_or_flag_overrides_nothing`, in `testing/end-to-end/server/mistakes.rs`, and `a_server_with_an_empty_zone_starts_and_keeps_that_of_its_file`, in `sdk/host/tests/tally/patches.rs`.

## Cost

A template must leave most variables out if it has no value for them.
