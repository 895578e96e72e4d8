# SIGHUP ended three commands, and PID 1 ignored SIGTERM

Mended.

## How it showed

SIGHUP, which the guide names for rereading secrets, killed `relay`, `view` and `store`. As PID 1, `store` ignored SIGTERM, and so did `serve` for up to 29 s while it waited to start.

## Cause

Each command installed its own handlers, late or never.

## Fix

[One thread takes the signals](../decisions/hosts.md), from the first line of `main`.

## Tests

`testing/end-to-end/server/signals.rs`. All three fail with the program of `f130a716`, the two of PID 1 because it has no such thread.
