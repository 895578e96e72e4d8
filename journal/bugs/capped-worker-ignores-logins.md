# With a cap on sessions, logins got neither a state nor a refusal

Mended. A worker at its cap makes balance move shards, and refuses a login that has waited for [1.2 s](slow-joins.md).

## How it showed

With `node.max_sessions_per_worker`, about 40 of 160 logins that were aimed at one server got no answer in 15 s, though the cluster had 400 seats.

## Cause

`Admission::judge` put a login off for as long as others had room, trusting balance. But balance took the cluster for idle, and moved nothing.

## Fix

`is_in_use` counts a worker at its cap, and the wait has a limit.

## Tests

`a_login_beyond_one_workers_cap_is_answered_although_others_have_room`.

## Cost

If no shard can move, a login is refused although another worker has room. The client tries again by itself.
