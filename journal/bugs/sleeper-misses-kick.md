# `sleeper-misses-kick`: a kicked client logs in again by itself after `adopt-store`

Open. A client that sleeps through its kick and then through `adopt-store` is never told of the kick. If your backend gives it a fresh token, it plays on. Its earlier tokens stay barred.

It is what [`replaced-or-kicked-untold`](replaced-or-kicked-untold.md) leaves. A model found it by reading. Another showed it on real workers and clients in memory, and not with real processes. By reading, a client that was replaced is not told either.

## Cause

A row that another cluster wrote is read without its dismissal (`crates/node/src/state/session/stored.rs`), in case epochs have begun again. In these tests they have not: the adopted shard's first epoch is the number of its era. So it may be enough to keep the dismissal. No mend has been tried.

## Tests

`a_client_that_slept_through_its_kick_and_an_adoption_ends`, in `crates/node/tests/behaviour/new_clusters.rs`, is expected to fail. Without the adoption, the client ends as kicked.
A kick that comes after the adoption is told: `a_client_that_slept_through_an_adoption_and_then_its_kick_ends` passes.
