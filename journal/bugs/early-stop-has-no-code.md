# `early-stop-has-no-code`

Mended. SIGTERM ended a server that had yet to register by the signal itself, with none of the exit codes that O9a names.

## How it showed

A model's check of the promises stopped a server in its first second. A supervisor would have seen a crash, and no word on the disks.

## Cause

A server took a request to stop only from its registration on. Until then it died as any command does.

## Fix

`serve` names its exit code before it handles signals, and so before it loads the game's library. That is 4, "keep the disks", since it has neither read nor changed them.

## Elsewhere

A second signal in the last moments of a stop, after the disks' sync, also ended it by the signal. That is now 1, or 4 once it has sealed everything for a patch's switch.
A signal that comes before `main` still ends any program.

## Tests

`as_pid_1_a_server_that_waits_to_start_stops_when_told`, in `testing/end-to-end/server/signals.rs`. The promises' `mixes.py` stops servers in their first second again.

## Cost

None.
