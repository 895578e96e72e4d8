# `pinned-cores-bar-patch`

Mended. Every patch was refused if a server had the setting `cores`.

A tester, a model, found it with real processes. It takes no fault, only the pinning that docs/recover/runbook.md advises.

## How it showed

`patch` says "nothing was done: this release could not start on server 1: cores names 25, but this process may only use [23, 24]". It is a regression of `de42fa2b`.

Runs that showed it: 3 of 3. Without `cores`, 0 of 2. With `cores`, the patch succeeds on `9f52cbd2` and on the build from before the fix, in one run each.

## The promise

A staged, sound release can be patched in (docs/operate/patching.md, P11), and `cores` is a documented setting.

## Cause

`keep_off_cores` takes the workers' cores from every other thread. `Staging::rehearse` (server/src/staging.rs) starts its child from such a thread, so the child's `check_cores` fails. `start_as` calls `unpin` for this very reason.

## Fix

The child is started by a thread of its own, which first calls `unpin`. A thread of tokio's pool would be used again, on the workers' cores.

Our first try let that thread end at once. The child asks for SIGTERM at its parent's death, which is that of the thread, so some rehearsals were ended. The thread now waits for the child.

## Elsewhere

The running server made the mistake, so a pinned one of `de42fa2b` needs a restart without `cores` before a patch. Those of `9f52cbd2` rehearse nothing.

## Tests

`a_server_whose_worker_is_pinned_is_patched`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
