# Following the guide after etcd's loss lost every online player

Mended. PostgreSQL keeps its primary without etcd, a server that leaves players unsaved exits with 4, and `surefoot save-disks` writes them to the store.

## How it showed

etcd's data was lost. The guide said to stop all servers, so that they write their players, and then to empty their disks. Patroni used the same etcd, and had demoted the primary.
The servers wrote nothing, exited with 0, and advised a start from their disks, which needs etcd's data. All 20 online players lost their whole session.

## Cause

`deploy/postgres/patroni.yml` had no `failsafe_mode`. Beyond that, the only way from a disk to the store led through a running cluster, so any failure of the last write was final.

## Fix

`failsafe_mode` is set. [The exit code](saved-log.md) says whether the disks are still needed, and `save-disks` reads them without a coordinator.

- It takes each shard's replica with the highest position, as a takeover does, and replays the deferred steps against their digests. It needs all the disks in one run.
  The store's own rule would keep a deposed leader's uncommitted state, if that came first and had the higher tick.
- A replica's last entries may never have been committed. So the command refuses until `adopt-store` has shut the old cluster out and begun a new era.
- It writes in epoch 0 of that era. Each new leader writes before it reads, so the store refuses the command as soon as a player could have been shown.

We did not make a server without a coordinator wait for the store for ever. Its supervisor would kill it before the seal, and if etcd was only away, that would stall its shards.

## Tests

`players_who_are_only_on_the_disks_reach_a_new_cluster_when_the_coordinator_is_lost` follows the guide to its end with real processes, with the store away and one server crashed.
`the_best_disk_gives_each_players_last_state_in_whatever_order_the_disks_come` is in the node's tests. No test of the suite runs patroni without etcd.

## Cost

A new command, for which the old disks must be copied to one machine. A patroni cluster that exists already needs `failsafe_mode` set by hand.

## The attack

Somebody else followed the guide with real processes: with etcd gone, with a crashed server, with a stale disk before and after the others, with deleted players, and twice over. No player was rolled back.

**One case broke it.** A leader was cut off while it took commands for eight offline players, whom its successors then deleted. `save-disks` was given that leader's disk, and then all three. Both runs exited with 0, and six deleted players were back.
With all three in the first run, none was. The guide allowed a second run, and the command advised one.

It now reads the old cluster's members from the disks, and writes nothing while a member's disk or a shard is missing, unless it is given `--others-are-lost`.
`players_who_are_only_on_the_disks_reach_a_new_cluster_when_the_coordinator_is_lost` demands that, and failed before. A disk does not know of a server that joined after its own had stopped.

We also let a new cluster serve first, and then began again. A player who had only been kicked or sent a command there kept that cluster's record, and not the old disk's state. The guide had said so only of those who played.

## What is left

The command has no watchdog, so a game that loops in `position` for a player who is not quarantined hangs it. It does not read copies that were set aside.
