# `unlisted-for-ten-seconds`: logins wait 9 s after etcd and the store have both restarted

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**A broken promise. Two faults:** etcd and the store both restart, and the store is back first.

**The promise.** For a store that is `unlisted`: bring etcd back, and "Logins go on by themselves within 2 s" (`docs/recover/recovery.md`).

**What happened.** A new player's login, and every request for facts, waited 8 to 9 s after both were back. That was 3 runs of 3, and eight times in the random runs. With etcd back first (`--control`), it was 0.1 s in 2 runs.

**The cause.** `list_store_run` (`crates/coordinator/src/records.rs:338`) ties its write to the count of broken connections. Once etcd is back that count has risen, so each repeat is dropped, until `repeat` gives up after 10 s (`kv.rs:152`).

**Elsewhere.** The two other callers of `settle_before_break`, at lines 216 and 227. **A cure to try:** end the wait as soon as the count has changed.

## The fix

`Kv::settle_before_break` fails as soon as the count of breaks has changed. Its callers try again at once, if the coordinator is vouched for.

## Test

`nobody_waits_for_a_write_from_before_a_break`, in the coordinator's tests.

## Cost

None.
