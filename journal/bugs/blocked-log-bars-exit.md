# `blocked-log-bars-exit`

Open. A server whose log's reader has stalled cannot exit with an error.

A tester, a model, found it with real processes. It takes a log whose reader has stalled, such as a full pipe, and any end but exit code 0.

## How it shows

Play was not held up. But a server whose ID had been taken had not ended after 40 s. Nor had one that was to exit with 4 (`--stop`). If the reader had gone (`--closed`), the server aborted instead of exiting with 4. `Restart=on-failure` does nothing for a process that never ends.

Runs that showed it: 2 of 2, and 0 of 1 with room in the pipe. With `--stop`, 1 of 1, and 0 of 1. With `--closed`, 2 of 2.

## The promise

"Send it SIGTERM, and allow 35 s", with its table of exit codes (`docs/restarting.md`). "Starting a second server with the same ID ends the first" (`docs/configuration.md`).

## Cause

`main` in `server/src/cli/mod.rs` prints the last error with `eprintln!`. That blocks on a full pipe, and panics on a closed one. `start_logging` guards only the ordinary lines.

## Elsewhere

`abort_on_panic` in `server/src/serve/process.rs` prints before it aborts, so by reading a panic would leave the half of a server that it is meant to prevent. `view` and `store` end through the same `main`, and so does exit code 6 of a patch.

## Proposed cure

Write the last words from another thread, ignore errors, and exit after a short wait in any case.

## Test

[Its script](../../testing/reproductions/outside/blocked-log-bars-exit.py) is expected to fail.
