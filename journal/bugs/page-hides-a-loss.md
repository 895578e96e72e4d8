# `page-hides-a-loss`

Mended. The demo's page did not tell the player of lost progress.

A tester, a model, found it with real processes. It takes a page that stays open while its world is erased.

## How it shows

In Chromium, keep the demo's page open across Ctrl-C and `up --fresh`. The player jumps to the spawn point, and is told nothing.

## The promise

Of `progress_losses`, `sdk/js/src/index.d.ts` says "Tell the player".

## Cause

Nothing in `web/src` reads `progress_losses`.

## Fix

The page shows a message when `progress_losses` rises, and keeps the count in its panel, since whoever erases a world is looking at a terminal just then. The template's status line says it too.

## Test

"a page that stays open while its world is erased tells of the loss", in `web/tests/messages.test.js`.
