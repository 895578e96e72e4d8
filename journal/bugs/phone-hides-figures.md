# `phone-hides-figures`: in a small window, Skyreach's panels cover each other

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** Open Skyreach 390 px wide, and kill the server.
- **Expected.** Figures and messages that can be read.
- **Seen.** One panel covers another, and the message is overprinted. At 800 by 500 it covers the button. Neither game says that it needs a keyboard.

## The fix

The panels had fixed places. Each now has a cell of a grid, which is one column on a phone. Both games say there that they need a keyboard.

## Test

"no panel covers another", in `web/tests/messages.test.js`.

## Cost

A small window has no chart.
