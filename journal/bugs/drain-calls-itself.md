# A server called itself to drain a member whose address it had

Mended, with [`stale-server-forwards`](stale-server-forwards.md): a server refuses a call that is meant for another.

## How it showed

A tester, a model, gave a server the address of one that was down, and drained the latter. The server passed the request to itself until the first call timed out. It went from 30 descriptors to as many as 10,635.

## Cause

A call did not name its receiver, so the server took its own call for a new request.

## Test

`a_server_that_has_a_stopped_ones_address_does_not_call_itself_to_drain_that`, in `testing/end-to-end/server/origins.rs`.
