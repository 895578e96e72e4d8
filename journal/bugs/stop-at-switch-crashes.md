# `stop-at-switch-crashes`: SIGTERM during a patch's switch counts as a crash

Mended. A server that was told to stop as it sealed its disks for a switch exited with 1 at once, unsealed.

A tester, a model, found it with real processes.

## Cause

Signals are only counted while a `Stop` exists. The server's was dropped with its wait for a signal, as the switch began.

## Fix

Another is held until the last seal is written. The server then exits with 4. That also covers a second signal during a departure or a retirement.

## Tests

`servers_that_are_told_to_stop_as_they_switch_still_seal_their_disks`, in `testing/end-to-end/server/patches.rs`.

## Cost

None.
