# `stop-while-starting`

Mended. In a game with facts, SIGTERM while a starting server waited for the store stalled every shard at the next start.

A tester, a model, found it with real processes. It takes a game with facts, a player store that is out of reach, and SIGTERM in the first seconds of a start that follows an orderly stop.

## How it showed

Three servers stopped with 0. They were started without the store, and got SIGTERM once they had registered. They died of the signal. At the next start, with the store back, all 16 shards were still stalled after 30 s, and `status` said that the servers "have crashed or lost a disk". They had served nobody in between, so play should have resumed.

Runs that showed it: 3 of 3, and 0 of 3 if the signal comes once they answer the API.

## The promise

"Every server is stopped with SIGTERM, and all start again" needs "Nobody, once the player store answers" (docs/operate/etcd.md). Likewise, "If those servers were only cut off, frozen or stopped with SIGTERM, the stall has ended" (docs/recover/recovery.md). docs/operate/operations.md says that `serve` stops in good order "once it runs", but no page says that an earlier stop voids the last seal.

## Cause

`join` (server/src/serve/mod.rs) registers a new incarnation, which voids the seals of the disks and of the seen file. It calls `Stop::in_good_order` only after `facts::start`, which first waits for the store and then for peers. By reading, one such server is enough, since the roll call needs every member, and a loan of facts can keep the gap open for 20 s.

## Elsewhere

Without facts the gap is a synced file and up to one write to etcd. Any error between those two lines has the same effect.

## Fix

A server takes the signals from just before it registers. It finishes its start, and then stops in good order.

What can still fail between those lines is the writing of a file or the start of a thread. That counts as a crash.

## Tests

`a_stop_while_the_servers_wait_for_their_facts_leaves_their_disks_sealed`, in `sdk/host/tests/tally/failures.rs`.

## Cost

Such a stop waits for the rest of the start, which can take 20 s.
