# `backend-cut-short`

Open. With `--backend 'a && b'`, only `a` runs, and the trial passes.

A tester, a model, found it with real processes. It takes plain use.

## How it shows

With `--backend './put-facts && ./check-events'`, only the first program runs. The check never does, the report has "ok backend", and the trial passes. A shell reads the line, so nothing is refused.

Runs that showed it: 4 of 4, and 0 of 3 with `--control`.

## The promise

"`trial --backend COMMAND` runs a program of yours beside the players", and "the trial fails unless it then ends with 0" (docs/world.md).

## Cause

`Backend::start` (testing/lab/src/trial/backend.rs) runs `sh -c "exec {script}"`. By reading, `cd dir && ./backend` and `KEY=1 ./backend` cannot start for the same reason.

## Proposed cure

Leave `exec` out, and end the process group afterwards.

## Test

[Its script](../../testing/reproductions/studio/backend-cut-short.py) is expected to fail.
