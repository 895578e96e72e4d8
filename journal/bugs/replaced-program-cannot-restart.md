# `replaced-program-cannot-restart`

Mended. A process whose program file had been replaced aborted when it should start afresh.

A tester, a model, found it with real processes. It takes an operator who installs the program again while it runs, and then a `may_see` that crashes.

## How it showed

The file was replaced by the same bytes, with `install`. The view server logged `starting afresh`, and then aborted. The shipped unit would start it again.

Runs that showed it: 3 of 3, and 0 of 2 if the file is left alone.

## The promise

"After a crash or a loop, the view server starts afresh by itself" (`docs/build/views.md`).

## Cause

`start_afresh` in `server/src/serve/process.rs` runs `current_exe()`. For a file that was replaced, Linux gives a name that ends in ` (deleted)`.

## Elsewhere

By reading, a server that meets a crash which another has reported then ends too, so one player costs two servers, against S12. A server whose patch was taken back calls the same function.

## Fix

`start_afresh` runs `/proc/self/exe`, for servers and view servers alike.

## Tests

`a_view_server_whose_program_was_installed_again_can_start_afresh`, in `testing/end-to-end/server/brittle_game.rs`.

## Cost

Afterwards the kernel's short name for the process is `exe`. Its command line stays.
