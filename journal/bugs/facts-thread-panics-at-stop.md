# `facts-thread-panics-at-stop`

Mended. In a game with facts, a server whose peers did not answer could log a panic after it had stopped.

A tester, a model, found it with real processes. It takes a game with facts, peers whose HTTP does not answer, and SIGTERM.

## How it showed

After "stopped, with everything synced", `thread 'facts' panicked ... A Tokio 1.x context was found, but it is being shutdown`. The exit code was still 0.

Runs that showed it: 2 of 3; control 0 of 2. Three servers did it in one recorded run.

## The promise

- No server crashes or hangs unasked, and no bad packet trips an assertion (docs/test/lab.md, O25)
- The last line of a server's log says why it ended or cannot start (docs/recover/runbook.md)

## Cause

`catch_up` (server/src/facts/keeper.rs) is inside `block_on(get_informed)` when the runtime is dropped. This is from reading.

## Fix

The two runtimes now last as long as the process, as the threads that wait on them do. That covers every other `block_on` from a plain thread.

## Tests

[Its script](../../testing/reproductions/facts-thread-panics-at-stop.py) must pass. Without the fix it fails only in some runs.

## Cost

None.
