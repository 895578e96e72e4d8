# `page-hides-a-loss`

Open. The demo's page does not tell the player of lost progress.

A tester, a model, found it with real processes. It takes a page that stays open while its world is erased.

## How it shows

In Chromium, keep the demo's page open across Ctrl-C and `up --fresh`. The player jumps to the spawn point, and is told nothing.

## The promise

Of `progress_losses`, `sdk/js/src/index.d.ts` says "Tell the player".

## Cause

Nothing in `web/src` reads `progress_losses`.

## Proposed cure

Show a message when it rises.

## Test

[Its script](../../testing/reproductions/page/page-hides-a-loss.py) is expected to fail.
