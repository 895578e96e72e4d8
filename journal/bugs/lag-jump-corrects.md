# `lag-jump-corrects`

Open. If lag jumps by 400 ms at 50% loss, the player can be corrected by metres.

A tester, a model, found it with real processes. It takes the demo's two sliders.

## How it shows

In Chromium, set the loss to 50%, run while turning, and click the far end of the lag slider. The player was corrected by up to 2.3 m, with 35 fillers.

Runs that showed it: 4 tries of 8, on both transports.

## The promise

Correction "stays at 0 through lag, loss and failovers" (docs/browser.md).

## Cause

It is not traced. The jump and a few lost packets probably outlast the half second after which a server makes steps up.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/page/lag-jump-corrects.py) is expected to fail. It shows only in some runs.
