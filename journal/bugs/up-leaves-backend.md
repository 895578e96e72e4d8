# `up-leaves-backend`

Mended. After `kill -9` of `up`, its backend and bots ran on. They joined the next world, and took its events.

A tester, a model, found it with real processes. It takes one ordinary fault: `kill -9` of `up`, as an editor's stop button or a lack of memory may send.

## How it showed

The servers, the store, the relay and the view server end with `up`. The game's backend and the bots do not. The next `up` in that directory has the same ports and secrets, so they join it. After `up --fresh`, with no bots and no backend asked for, five bots played, a door was put, and player 7's event was acknowledged before we could read it. With `play`, the old backend and the new one share one place in the events, so the old code goes on handling some of them.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"The processes that `up` starts. None outlives it" (crates/server/src/cli/up/children.rs). `--fresh` "erases the saved world" (docs/operate/operations.md).

## Cause

`GameBackend::start` and `Bots::new` (children.rs) have nothing like the others' `--stop-with-parent`, and each child has a process group of its own.

## Fix

`Process::new` has every child ask for SIGTERM at the death of its parent, between the fork and the start of its program.

## Tests

`the_backend_ends_when_up_is_killed`, in `sdk/host/tests/tally/up.rs`.

## Cost

None.
