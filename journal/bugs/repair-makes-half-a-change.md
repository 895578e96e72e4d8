# `repair-makes-half-a-change`

Mended. After the store had gone back, a server that returned could write half of an unconfirmed change of several facts into it.

A tester, a model, found it with real processes. It takes a zone with a server and the store that is cut off, and a store that is brought back from a copy. No confirmed change is lost, and no loss is accepted.

## How it showed

A request puts `x` and `y`, each with `if_revision`. It reaches the store through the cut-off server, and gets 503 for want of witnesses. The store comes back from a copy that lacks only that request. The backend reads both facts unchanged, and puts `x` by the same `if_revision`, which gets 200 and so rules the first request out. When the server returns, `y` gets the value of the first request, and `x` does not. It stays so.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, which restarts that server before it returns.

## The promise

"Up to 4,096 changes, all or none", and of a late request: "To rule that out, give `if_revision`" (docs/build/world.md; W1g, W1h).

## Cause

`Mirror::take_record` (crates/store/src/facts/mirror.rs) calls any record lost whose revision is later than that of the same name in the store, and `Keeper::synchronize` repairs name by name. Neither asks whether the new run has been believed, and written to, without those records.

## Fix

The first change in each run of the store begins with a marker, which says where the log had ended.
A mirror whose own log ends in such a gap gives up what it holds and reads the store anew, as after an accepted loss. That is [unless its server was a witness](gap-drops-confirmed-change.md).

We first thought to infer the gap, from a store that both has news and lacks something. That is unsound: a store that flips back to the copy with the unconfirmed change looks the same, and mirrors would drop confirmed ones.

## Elsewhere

Receipts and crowding facts are given up with the rest. `merge-store` still takes a later copy name by name, since after an adoption the gap can hold changes that the old cluster confirmed.

## Tests

`a_server_that_comes_back_puts_back_no_part_of_a_change_that_the_log_has_gone_on_without`, in `crates/store/tests/stores/facts_given_up.rs`.

## Cost

One record for each run of the store in which a fact changes. It is a deletion, so no format changes.
