# Another cluster's facts replaced confirmed ones

Mended, with [`stale-server-forwards`](stale-server-forwards.md): a server refuses a call that is meant for another cluster.

## How it showed

A tester, a model, ran two clusters with the same secrets. A server of the second took the address of a stopped member of the first.
A server of the first then restarted, borrowed that stranger's facts, and wrote them into its own store as a repair.

## Cause

Loans, positions and passed-on changes of facts trusted whoever answered at a member's address.

## Test

`only_a_server_of_the_same_origin_is_told_or_believed`, in `testing/end-to-end/server/origins.rs`.
