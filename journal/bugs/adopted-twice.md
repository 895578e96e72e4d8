# `adopted-twice`: a copy from just after `adopt-store` uses its era's ticks again

Mended.

## How it showed

An operator copied etcd and the store after `adopt-store`, before any server had started. The cluster ran, and later that copy was put back, with empty disks.
In two runs, 10,937 and 10,879 ticks of 40 players had two states.

## Cause

[A start that no process survived](whole-site.md) begins an era. A shard that had never had a leader was spared, since a new cluster has no past. But an adopted one is in the era that `adopt-store` named, and so is every copy of it.

## Fix

Only a shard that has had no leader and is in era 0 is spared. After an adoption, the first leader begins an era of its own, which is no further loss.

## Tests

`eras::cold_start::no_tick_is_used_twice_when_a_copy_from_before_an_adopters_first_start_is_put_back`, which failed first.

## Cost

An adopted cluster's first logins wait up to a second for the calendar.

## What is left

A copy from before a cluster's first shard was served holds no player, and starts at tick 0 as any new cluster does.
