# `relay-keeps-later-map`

Mended. If the whole site was put back on other machines while a relay ran on, no relayed player got in, though `status` called every shard `protected`.

## How it showed

A tester, a model, found it with real processes. Sealed disks, etcd and the store were copied. The cluster ran on, and two servers were restarted.
All was stopped, the copies were put back, and the servers started at new addresses. None of 48 relayed players had a state in 15 s, in 3 runs of 3, until the relay was restarted.

## Cause

A route's version counts the writes of its placement, so it goes back with etcd, while the cluster's ID stays. A relay kept the highest version, and a worker sends only what is higher.

## Fix

No worker answers while a site is put back. So at the first answer after 500 ms of silence, `Routes::learn` counts all its versions as 0, and learns the map as a new relay would.
It goes on using each route until that is replaced. If a worker that is behind answers first, the next that is not corrects it.

Two other cures were not built:

- The newest era in the cluster info. It needs no silence, but changes the protocol, and servers of `9f52cbd2` would not send it.
- Forgetting the map when none of its endpoints answers. One server that keeps its address would keep the rest of the stale map alive.

## Elsewhere

[`view-keeps-later-patch`](view-keeps-later-patch.md). The client's login had the same mistake, and has `ROUTE_LIFE`.

If etcd alone goes back, some servers may answer throughout, so [the procedure](../../docs/recover/recovery.md) still restarts the relays. The same would be needed if a copy of the site were started before the original had stopped.

## Tests

In `crates/relay/tests/relay/routing.rs`: `a_site_that_is_put_back_is_followed_though_its_versions_are_lower`.
`a_worker_that_is_behind_takes_no_route_back_and_after_a_silence_only_until_another_answers` guards the other side.

## Cost

After such a silence a relay is sent the whole map once, about 512 routes for each query.
