# The ledger of losses

The documents of `9de5545` admitted some ways to lose data or to give a wrong answer, and left it at that. This page says what became of each.

## Losses

| What was admitted | What became of it |
| --- | --- |
| An old dump is believed under a new cluster, with a salvaged old replica, or when a shard loses every replica | [`forgotten-write`](../bugs/forgotten-write.md) and [`etcd-lost`](../bugs/etcd-lost.md). If the disks, the coordinator and the store all go back together, nobody is left to notice |
| `adopt-store` does not check that the old cluster has stopped | [`adopt-live`](../bugs/adopt-live.md) |
| At SIGTERM for all, a shard whose leader is down saves no player, and the others log that all are saved | [`saved-log`](../bugs/saved-log.md) and [`stop-gives-up`](../bugs/stop-gives-up.md) |
| A player who was offline in a loss is never told | [`offline-not-told`](../bugs/offline-not-told.md) |
| A reused ID confirms two histories | [`reused-id`](../bugs/reused-id.md) |
| So does a false `--absent-are-stopped` | No design can prevent it: [see below](#a-false-flag) |
| So do two old disks | [`two-old-disks`](../bugs/two-old-disks.md) |
| So does a restored etcd under a restarted server | [`old-etcd`](../bugs/old-etcd.md) and [`old-etcd-fork`](../bugs/old-etcd-fork.md) |
| Patroni once lost commits | Reproduced with the setting that we no longer use, and not with ours: [see below](#patroni) |
| The embedded coordinator takes a rotten last line for a torn one | [`rotten-line`](../bugs/rotten-line.md) |
| A disk takes a damaged last frame for a torn one | [`two-rotten-frames`](../bugs/two-rotten-frames.md) |

## Wrong answers

| What was admitted | What became of it |
| --- | --- |
| A command is called lost if its player plays between a wrong restore and the right one | [`wrong-restore`](../bugs/wrong-restore.md) and [`latest-receipt`](../bugs/latest-receipt.md) |
| A receipt from before a restore is taken for the old cluster's | [`early-receipt`](../bugs/early-receipt.md). For data that `9de5545` made, [`two-old-histories`](../bugs/two-old-histories.md) |
| A follower tells of its replay once | [`verdict-told-once`](../bugs/verdict-told-once.md) |
| A second odd server leads on | It cannot start unless an operator admits its build: [see below](#a-second-odd-server) |

## A false flag

The flag is needed only when the absent servers could be a majority. Suppose that they run, and are cut off from the rest and from etcd.

They see an outage of etcd with a minority down, through which [the promises](../../docs/concepts/promises.md) have them play on. The others see silence, just as if those servers had burnt, and must then be able to resume.
Each side gets the very packets that it would get in a harmless history. So one of the two promises must give way, or somebody outside must say which history it is. The flag is that statement, and without it the command refuses.

An absent server that does reach etcd, or any server that knows of the new era, stops within its [lease](lease.md), whatever the flag says.

## Patroni

The [lost commits](store-backends.md#patroni) came from one race: a frozen primary wakes, and renews the leader's key that a successor has taken. Whole trials seldom hit it, so we ran just that race, with patroni 3.0.2's own classes and a real etcd 3.4.23.

One process takes the key with a `ttl` of 3 s, and is stopped just before `update_leader`. After 5 s another takes the key, and the first is woken.

| Patroni's setting | Runs | The one that woke | The key then names |
| --- | --- | --- | --- |
| `etcd3` | 10 | believed that it led, in all 10 | the one that woke |
| `etcd`, which `deploy/` and the lab use | 10 | was refused, in all 10 | the successor |

That shows this race to be gone, and not that patroni has no other. If a failover does lose a write, the servers find the store `behind`, and [`merge-store`](../../docs/recover/recovery.md#merge-two-copies) can bring it back from the other copy.

## A second odd server

A server with another program or library [exits before it registers](../bugs/odd-leader.md), however many there are. So two odd servers are two on which an operator has put an admitted build, which is what every rolling upgrade looks like halfway.
Neither build is then the wrong one. If all outvoted servers stood aside, the last old server would get every player, and could not be drained. Saved steps are never changed in either case, since a replay counts only if it meets its digest.
