# `heir-undoes-era`: an heir could erase the era in which an operator had vouched

Mended. No release had it.

## How it showed

Seed 49000093 said that a server had spoken as an operator, once [old leaders told their heirs of a claim at once](../decisions/zones-at-peak.md#a-handover-waited-for-etcd). Before that, the heir's map had to lag by 120 ms, and 200,000 seeds had missed it.

## Cause

An old leader tells its heir of the heir's claim, in case the coordinator does not. The heir then takes the next version of the placement to be its own with that claim added.
But an operator who [vouches](../decisions/vouching.md) renews the latest claim *and* begins an era, in one write. An heir that heard of this from the old leader had itself named in the earlier era.
That erased the accepted loss, so the shard's players would not have been told of it, and ticks could have been used twice.

## Fix

The operator's write keeps the claimant. So an heir believes the old leader only if the latest claim that it knows is somebody else's. The new one is then the one that it proposed itself.

## Test

`an_heir_does_not_undo_an_operators_era_of_which_only_the_old_leader_has_heard` fails without the fix, with the wait of 120 ms too.
