# `memif-secret-ends-patch`: a secret that servers have taken ends them all at the next patch

Mended. Running servers took a `memif_password` of 24 bytes. The next patch passed its checks, and all exited.

A tester, a model, found it with real processes. It showed in 3 runs of 3.

## Cause

The length was checked only as the link was opened, and so were `memif.buffer_bytes` and `memif.queues`.

## Fix

`MemifOptions::check` has those rules. A start applies it before [its rehearsal](netlink-ends-upgrade.md) ends, and a reload keeps the old secrets if it fails.

## Tests

`a_secret_with_which_the_server_could_not_start_again_is_not_taken`, in `testing/end-to-end/server/memif.rs`.

## Cost

None.
