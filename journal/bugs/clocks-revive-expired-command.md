# `clocks-revive-expired-command`: after clocks go back, a command that had expired is taken

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Wrong answer.** It takes a held or repeated request, and most clocks set back. It is the part of `clocks-revive-request` that the fix missed.
- **Promise.** api.md: a batch whose commands all `expires` needs no deadline, a 410 "is final", and "a deadline that had passed stays past".
- **Runs.** The command got 410. A later one was applied. Clocks went back 20 s. The same bytes got 200, and were applied behind the later one: 2 of 2 (both stores; `04a29ea8` too). No step: 410 again. With the same time in the header (`HOW=header`): 503.
- **Cause.** Only `deadline::check` (`server/src/hub/deadline.rs:53`) looks at the repeated dates, and only for the header. `expiry::judge` (`node/src/serve/requests/expiry.rs:24`) compares `expires` with the present date, and records no refusal for lateness.
- **Elsewhere.** By reading, a repeat with a fresh header and the old `expires` is taken after its 410 too.
- **Cure to try.** In `judge`, count `expires` as past if `wall_clock.repeated(now)` contains it.

## Test

[Its script](../../testing/reproductions/requests/clocks-revive-expired-command.py), which is expected to fail.
