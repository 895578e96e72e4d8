# `misses-the-opening`

Open. A server that loses etcd during a patch stays closed and keeps its shards, while `status` exits with 0.

A tester, a model, found it with real processes. It takes one ordinary fault. One server loses only its link to etcd, between the switch and the opening. The script uses `--keep-closed`, which makes that window long.

## How it shows

`patch` prints "The world is open", and exits with 0. The server that was cut off never learns that. It stays `fit`, keeps its shards, and refuses their logins. After 30 s, 7 to 17 of 40 players were still told "closed for a patch", and `status` exited with 0. In an earlier try only balance, by chance, moved the shards away. If the link is cut half a second after the opening, everybody plays.

Runs that showed it: 4 of 4, and 0 of 3 with `--control`.

## The promise

"The world closes for a few seconds" (docs/patching.md), "Play goes on among a quorum" without etcd (docs/etcd.md), and exit code 0 of `status` means "Every shard is served" (docs/operations.md, O24).

## Cause

`forward_records` (crates/server/src/serve/mod.rs) is the only source of `Control::Patching`. A closed worker does not say so in its condition, `Run::open` asks nobody after its write, and `patching` in the status is the answering server's own view.

## Elsewhere

By reading: the same happens when a patch gives up or is taken back, and one server misses the reopening.

## Proposed cure

Gossip the record's version and stage, or treat a worker that is closed while the world is open as failed. Have `patch` wait until every leader is open.

## Test

[Its script](../../testing/reproductions/patch/misses-the-opening.py) is expected to fail. It shows only in some runs.
