# `stale-words-after-restart`: Skyreach's page keeps a message that is no longer true

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** In Skyreach, stop `up`, press Kill, and start it again.
- **Expected.** A prompt reason, and no stale message.
- **Seen.** 10 s of "searching", and later "You are not playing" beside "playing".

## The fix

The page says at once when `up` does not answer. A passing message can name a condition, and goes when that ends.

## Test

"a page whose cluster has stopped says so", in `web/tests/messages.test.js`.

## Cost

None.
