# `backend-cut-short`

Mended. With `--backend 'a && b'`, only `a` ran, and the trial passed.

A tester, a model, found it with real processes. It takes plain use.

## How it showed

With `--backend './put-facts && ./check-events'`, only the first program runs. The check never does, the report has "ok backend", and the trial passes. A shell reads the line, so nothing is refused.

Runs that showed it: 4 of 4, and 0 of 3 with `--control`.

## The promise

"`trial --backend COMMAND` runs a program of yours beside the players", and "the trial fails unless it then ends with 0" (docs/build/world.md).

## Cause

`Backend::start` (testing/lab/src/trial/backend.rs) runs `sh -c "exec {script}"`. By reading, `cd dir && ./backend` and `KEY=1 ./backend` cannot start for the same reason.

## Fix

The shell gets the line as it is, and the lab ends its process group afterwards.

## Tests

`the_whole_line_of_a_backend_is_run`, in `testing/end-to-end/lab/commands.rs`.

## Cost

If the lab itself gets SIGKILL, the kernel ends the shell, but not what that has started.
