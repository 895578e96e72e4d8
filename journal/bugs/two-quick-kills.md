# `two-quick-kills`

Open. Two quick presses of **Kill my server** kill two servers. After Ctrl-C, every start has all shards stalled.

A tester, a model, found it with real processes. It takes plain use of the README's first command.

## How it shows

A second press within about a second kills a second server. After Ctrl-C, every later start has all 256 shards stalled, until `surefoot resume --yes`. The page says only "searching" or "joining".

Runs that showed it: 2 of 2 in Chromium, 2 of 2 by the script, and 0 of 1 with `--control`.

## The promise

"Kill my server" "first waits for the last kill to be repaired" (docs/browser.md).

## Cause

By reading: `is_whole` (crates/server/src/cli/up/backend.rs) passes before the dead server is marked as down. `Up::stop` revives a killed server only if there is exactly one.

## Proposed cure

None has been tried. `is_whole` should count a server as down from the moment of its kill, and `Up::stop` should revive every killed one.

## Test

[Its script](../../testing/reproductions/studio/two-quick-kills.py) is expected to fail. It shows only in some runs.
