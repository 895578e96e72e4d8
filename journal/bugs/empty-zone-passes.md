# `empty-zone-passes`

Mended. An empty `SUREFOOT__ZONE` overrode the file's zone. Shards were `protected`, and stalled at a zone's loss.

## How it showed

A tester, a model, found it with real processes. It takes `SUREFOOT__ZONE=`, as a template with an unset value leaves it.

The empty variable silently overrode the right zones in six servers' files. All shards were `protected`, and one zone's death stalled 8 or 9 of 60.

Runs that showed it: 3 of 3. Control 0 of 2.

## Cause

Only the flag `--zone` was checked.

## Fix

`Config::load` refuses every `SUREFOOT__` variable and every `--set` whose value is empty.

## Elsewhere

An empty `data` is refused in a file too. The short flags are quoted as JSON, so a path with a combining mark arrives whole. A zone or a path that is only digits is still refused with a clear error, and passes in quotes.

## Tests

`an_empty_variable_or_flag_overrides_nothing`, in `testing/end-to-end/server/mistakes.rs`.

## Cost

A template must leave a variable out if it has no value for it.
