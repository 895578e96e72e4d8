# `two-quick-kills`

Mended. Two quick presses of **Kill my server** killed two servers. After Ctrl-C, every start had all shards stalled.

A tester, a model, found it with real processes. It takes plain use of the README's first command.

## How it showed

A second press within about a second kills a second server. After Ctrl-C, every later start has all 256 shards stalled, until `surefoot resume --yes`. The page says only "searching" or "joining".

Runs that showed it: 2 of 2 in Chromium, 2 of 2 by the script, and 0 of 1 with `--control`.

## The promise

"Kill my server" "first waits for the last kill to be repaired" (docs/build/browser.md).

## Cause

By reading: `is_whole` (crates/server/src/cli/up/backend.rs) passes before the dead server is marked as down. `Up::stop` revives a killed server only if there is exactly one.

## Fix

Kills take turns, and each waits until the last victim has registered anew. `Up::stop` revives every server that is down.

## Tests

`a_second_kill_waits_until_the_first_server_is_back`, in `sdk/host/tests/tally/up.rs`.

## Cost

None.
