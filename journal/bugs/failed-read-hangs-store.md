# `failed-read-hangs-store`

Open. After one failed read of its file, `surefoot store` stays `unavailable`, and does not exit.

A tester, a model, found it with real processes. It takes one read of `surefoot store`'s file that fails, while no player is in memory.

## How it shows

After one EIO, the store ran on, logged nothing, and stayed `unavailable`. Reads of offline players still failed 40 s later, with the disk well. A supervisor would never restart it.

Runs that showed it: 3 of 3, and 0 of 2 with no failed read.

## The promise

"It exits if its disk fails or fills" (`docs/store.md`).

## Cause

Redb refuses everything after an I/O error. `answer` in `store/src/embedded/server.rs` only drops the connection when a read fails, with a line at the level `debug`. Only a failed commit ends the process, and nobody writes, since every login begins with a read.

## Elsewhere

`Describe`, `ReadFacts` and `CountVersions`.

## Proposed cure

End the process at any error of the file.

## Test

[Its script](../../testing/reproductions/store/failed-read-hangs-store.py) is expected to fail. It shows only in some runs.
