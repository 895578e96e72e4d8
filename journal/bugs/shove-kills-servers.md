# `shove-kills-servers`: Hockey's shove presses its button for a kill

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** In Hockey, press "Kill my server" twice, and then Space three times.
- **Expected.** Two kills at most, and a word on each.
- **Seen.** Five kills. The button keeps the focus, says nothing, hides a refusal and retries in silence. A tab that is "logged in elsewhere" can kill too.

## The fix

The button kept the focus until the kill was answered, and a refused kill was repeated for ever. It now gives the focus up, asks once, and tells the outcome. The game's keys never reach it, and a tab that is not playing kills nothing. The pages of the template and of Walker also ask once, and tell the outcome.

## Test

The first two tests of `web/tests/hockey.test.js`.

## Cost

None.
