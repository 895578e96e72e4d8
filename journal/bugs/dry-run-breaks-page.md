# `dry-run-breaks-page`

Open. After `cargo surefoot patch --dry-run`, the running page is served the new rules, which the cluster refuses.

A tester, a model, found it with real processes. It takes plain use.

## How it shows

While `play` runs, change a constant, and run `cargo surefoot patch --dry-run`. The running game's page is then served the new rules, which the cluster refuses. In Chromium, a new tab said "The game has been patched: reload this page." Before the dry run, it played. By reading, a patch that is refused does the same, and so does `cargo surefoot build`. `cargo surefoot play --world small.rink` gave the same words on a fresh world, because the template's page is never given the world's file.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`. The two cases in Chromium were each run once.

## The promise

`patch --dry-run`: "Nothing is changed", and "Nothing was done".

## Cause

`build_page` (sdk/cli/src/play.rs) overwrites `web/game.wasm` before the patch is tried.

## Proposed cure

Copy it once the patch has succeeded. Have `up` serve the world's file, and the template ask for it.

## Test

[Its script](../../testing/reproductions/studio/dry-run-breaks-page.py) is expected to fail.
