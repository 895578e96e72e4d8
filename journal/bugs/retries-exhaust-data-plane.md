# `retries-exhaust-data-plane`: a server's retries use up its data plane's descriptors

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang of one server's path. One mistake that the manual lists:** `memif.queues` is too high.

- **Seen.** DPDK 22.11 leaks two descriptors at each refusal. With a limit of 1,024 it has none left after 27 s. The corrected server then gets "Missing region fd" until the data plane restarts. 3 of 3. Control 0 of 2.
- **Cause.** The leak is DPDK's. The server tries twenty times a second for ever (`net/src/memif/link.rs:43`).
- **Cure.** Back off to several seconds after a refusal. Say in the manual to restart the data plane too.

## Test

[Its script](../../testing/reproductions/paths/retries-exhaust-data-plane.py), which is expected to fail.
