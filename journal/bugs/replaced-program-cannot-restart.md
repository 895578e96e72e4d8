# `replaced-program-cannot-restart`

Open. A process whose program file was replaced aborts when it should start afresh.

A tester, a model, found it with real processes. It takes an operator who installs the program again while it runs, and then a `may_see` that crashes.

## How it shows

The file was replaced by the same bytes, with `install`. The view server logged `starting afresh`, and then aborted. The shipped unit would start it again.

Runs that showed it: 3 of 3, and 0 of 2 if the file is left alone.

## The promise

"After a crash or a loop, the view server starts afresh by itself" (`docs/views.md`).

## Cause

`start_afresh` in `server/src/serve/process.rs` runs `current_exe()`. For a file that was replaced, Linux gives a name that ends in ` (deleted)`.

## Elsewhere

By reading, a server that meets a crash which another has reported then ends too, so one player costs two servers, against S12. A server whose patch was taken back calls the same function.

## Proposed cure

Run `/proc/self/exe`, as `server/src/parser.rs` does.

## Test

[Its script](../../testing/reproductions/outside/replaced-program-cannot-restart.py) is expected to fail.
