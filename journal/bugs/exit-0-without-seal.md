# `exit-0-without-seal`

Mended. A server whose seal had failed exited with 0, and the next start stalled every shard.

## How it showed

A tester, a model, found it. One server's filesystem had no room for a new file during a stop of all. A second tester saw the same with a failed `fsync`, and called it `failed-seal-exits-0`.

## Cause

The failure to seal the file of the coordinator's versions was only logged.

## Fix

`VersionsFile::seal` returns it, and a stop that would have ended with 0 or 4 ends with 1.

## Elsewhere

A watchdog's seal only logs too, but its process never ends with 0. A switch of builds goes on after a failed seal, since the patch needs the server either way. Two things were not reached: the seal still needs a new file, and the status does not warn of that beforehand. So such a server still stalls a start of all, as one that has crashed does.

## Tests

`a_server_that_cannot_seal_what_it_has_seen_exits_with_1`, in `testing/end-to-end/server/lifecycle.rs`.

## Cost

None.
