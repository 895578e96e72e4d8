# `hockey-hides-loss`: Hockey's page does not tell of a loss

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** Leave Hockey open, and start `up --fresh`.
- **Expected.** A notice, as in Skyreach.
- **Seen.** The skater jumps, and the page says "playing", with `progress_losses` at 1. With another game on the port, it says only "refused: WrongGame".

## The fix

The page reads `progress_losses` and `needs_update`, as the template's does.

## Test

The last test of `web/tests/hockey.test.js`.

## Cost

None.
