# `unread-events-delay-repair`

Open. On busy servers whose shards are full of unread events, shards stay unprotected for over a minute after a crash.

A tester, a model, found it with real processes. It takes a backend that has not read its events, busy servers, and one crash.

## How it shows

Four servers have the default 256 shards and 64 players, and each shard holds 4,096 events of 64 bytes. One server is killed. The pause was under 0.4 s, but shards stayed unprotected for 72 to 83 s, against 2 s once the events had been read.

Runs that showed it: 4 of 4, and 0 of 3. The script stops the survivors for 15 ms in every 80, in the control too. Without those pauses it took 53 and 61 s, on cores of which the host took half.
On cores that were mostly idle it took 4 s, so the servers must be busy. Whether an admitted load of players is enough was not tried.

## The promise

A session "could survive another crash after 10 s" (T3). "A shard keeps 4,096 events that are not acknowledged ... Play never waits" (world.md).

## Cause

While a worker is not `is_quick`, `CopyBudget::end_interval` (`node/src/budget.rs`) falls to a floor of 600 bytes a second for each session, counting at least 1,000.
`end_interval` in `node/src/control.rs` counts the players who play or wait for the store, but not the events, which are about 350 kB of each snapshot here. The measured 3 to 4 shards a second match that floor.

## Elsewhere

Draining and balancing use the same budget. Long lists of commands are not counted either, and `CHECKPOINT_SESSIONS` and `LAST_BATCH_SESSIONS` also take sessions for bytes.

## Proposed cure

Derive the floor from the bytes of the snapshots that wait to be repaired.

## Test

[Its script](../../testing/reproductions/world/unread-events-delay-repair.py) is expected to fail. It shows only in some runs.
