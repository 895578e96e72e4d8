# `dry-run-breaks-page`

Mended. After `cargo surefoot patch --dry-run`, the running page was served the new rules, which the cluster refused.

A tester, a model, found it with real processes. It takes plain use.

## How it shows

While `play` runs, change a constant, and run `cargo surefoot patch --dry-run`. The running game's page is then served the new rules, which the cluster refuses. In Chromium, a new tab said "The game has been patched: reload this page." Before the dry run, it played. By reading, a patch that is refused does the same, and so does `cargo surefoot build`. `cargo surefoot play --world small.rink` gave the same words on a fresh world, because the template's page is never given the world's file.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`. The two cases in Chromium were each run once.

## The promise

`patch --dry-run`: "Nothing is changed", and "Nothing was done".

## Cause

`build_page` (sdk/cli/src/play.rs) overwrites `web/game.wasm` before the patch is tried.

## Fix

`cargo surefoot patch` copies the wasm only after a real patch has succeeded. `up` serves the cluster's world file as `/play/world`, and the template's page asks for it.

`cargo surefoot build` still writes `web/game.wasm`, since to build the page is its job. A page that is reloaded in the moment between the world's opening and the end of `patch` is told to reload once more.

## Test

"a new tab plays after a dry run, and after a patch that is refused", and the last test of `sdk/tests/new-game.test.js`, which plays in a world from a file.
