# A server that missed a patch passed requests on to the new build

Mended. Every call between servers names its cluster, its count of patches and its receiver, and anybody else refuses it.

## How it showed

A tester, a model, cut one server off during a patch. When the cut ended, that server still ran the old build until it reached etcd, and the new leaders took its forwarded requests.
A backup through it had version 1 in its header and states of version 2 in its lines, so a restore migrated every player again: `x` went from 7,000 to 7,000,000.
A restore through it (`stale-server-restores`) left 4,000 of 12,000 players with bytes of version 1 that were saved as version 2.

## Cause

The workers' keys depend on the count of patches. The HTTP calls between servers needed only the admin token. Bytes of a state or a command carry no version of their own, so each end read them by its own layout.

## Fix

`crates/server/src/origin.rs` has the rule. `Hub::call` adds three headers, and one layer refuses any mismatch with 503. The routes between servers also refuse a call that names nobody, which is what a server of `9f52cbd2` sends if it misses the upgrade.
So a command that the old build has parsed never reaches the new one, and no new state is rendered by the old layout.

Every answer names its origin too. `backup` and `restore` keep to the first one that they are told, so they cannot take a status from one side of a patch and players from the other. That replaced the backup's second look at the status.
`patch` asks servers on both sides of its switch, so it names only the cluster.

Builds are not compared, because `admit_build` mixes them on purpose. To send only the count of patches would have left [`foreign-facts`](foreign-facts.md) and [`drain-calls-itself`](drain-calls-itself.md).

## What is left

- Until it reaches etcd, the stale server answers `/v1/status` with the old version. It holds a request for its usual 10 s before the 503, like any server that reaches no leader.
- A view server's calls name nobody yet. That is the cause of `view-misses-patch` and `view-keeps-old-cluster`.
- A clone of a whole cluster has the same ID, so it must not share the original's secrets and network.

## Tests

`testing/end-to-end/server/origins.rs`.

## Cost

About 75 bytes in each call between servers, and 60 in each answer of the API. Nothing on an input's path.
