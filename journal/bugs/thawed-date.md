# `thawed-date`: a server that had thawed went by the date of its freeze

Mended. The check of the promises met it, and two testers, both models, traced it. One called it `thawed-token`.

## How it showed

For a second after some thaws, a server refused a list of figures that was dated now. It also issued tokens that were dated before a kick's answer, and so were refused for good.

## Cause

The API asked a worker for the date, got that of the pass before the freeze, and kept it as fresh.

## Fix

The worker publishes [the agreed date](../decisions/agreed-date.md) as an offset from a clock that both threads read, and that runs on during a freeze.

## Test

`a_server_that_thaws_does_not_go_by_the_date_of_its_freeze`. It is a race, and was not run on the code before the fix. The tester's script, which failed there, passed 30 freezes.
