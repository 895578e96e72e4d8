# `api-misses-handover`: a server that has not heard of a handover cannot reach that shard

Open. Its API answers 503 for the shard's players until it hears from the coordinator again.

## How it shows

One server of four loses the coordinator, and a shard of the three others is handed over. A read of one of its players waits for 10 s at that server, and fails. The others answer it.
An [outage of etcd during a handover](bug-handover-in-outage.md#what-is-left) can leave a server's map in the same state.

## Cause

The API finds a shard's leader in its own server's map alone, and the old leader's refusal does not say who leads now.

The next thing to try is to ask the shard's followers after such a refusal. Only a leader would answer.

## Tests

`a_server_that_has_not_heard_of_a_handover_can_still_read_that_shards_players`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
