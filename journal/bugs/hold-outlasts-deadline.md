# `hold-outlasts-deadline`: a player's keys are held for longer than their deadlines

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Wrong refusal, mild, new with holds.** Plain use.
- **Promise.** api.md: the player remembers its keys "until then", and the limit of 8,192 "applies to that whole time".
- **Runs.** 8,192 commands with a deadline of 56.5 s. 40 s after the last deadline, every command still got 409: 2 of 2. With 54 s it was taken.
- **Cause.** `keys::hold` (`server/src/http/keys.rs:49`) adds one to two minutes. So a backend with 60 s deadlines is refused from about 46 to 68 commands a second, and the manual sends busy players to just such deadlines.
- **Elsewhere, by reading.** A hold counts ticks of play, so it survives any time offline. `extend_hold` (`types/src/commands.rs:408`) keeps the longest `ticks` with the latest `number`: after one deadline of an hour, steady deadlines of a minute keep the hour for good, and 2.2 commands a second then get 409. A repeat adds the command's age, up to double.
- **Cure to try.** Keep the hold's end as a date, or let a longer hold end by its own number.

## Test

[Its script](../../testing/reproductions/requests/hold-outlasts-deadline.py), which is expected to fail.
