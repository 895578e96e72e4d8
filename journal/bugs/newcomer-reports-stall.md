# `newcomer-reports-stall`: a server that has just started calls every shard stalled

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer of a tool. It is small.
- **It takes:** plain use. The status is asked of a server within 0.1 s of its first answer, as a script for a rolling restart would do.
- **Promise:** `docs/operate/operations.md`: `stalled` means that no server can prove that it holds all that was saved, and "`status` first calls every server".
- **What happened:** the API answered 200, with every other server `down` and every shard `stalled`, after 8 restarts of 10. `surefoot status` did so 10 times in 10 more restarts. It exited with 3, and advised to start or retire servers that were up.
  A poll once a second also met it in three loaded trials.
- **Control:** a server that had kept running never said so, in 10 restarts.
- **Cause:** `node/src/worker/status_report.rs:85` takes a peer that it has yet to hear of for down. The log waits three checks for just this reason (`server/src/hub/stalls.rs`), but the status does not. `fresh` calls nobody unless some shard is protected (`server/src/http/cluster.rs:101`).
- **Elsewhere:** by reading, `/readyz`, the dry runs of `resume` and `accept-loss`, and the check of `retire` that a server is down go by the same view.
- **Cure to try:** answer 503 until the worker has run for `GOSSIP_SPREADS_WITHIN`.

## Test

[Its script](../../testing/reproductions/limits/newcomer-reports-stall.py), which is expected to fail.
