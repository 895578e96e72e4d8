# `twin-starts`: the sealed disks of a test of a backup pass for the site's own

Mended.

## How it showed

In [an attack with real processes](../../reports/attack-on-the-rule.md), a cold copy of a site was started twice: once as a test, and once for real. The real one crashed, and was given the test's sealed disks. Its etcd and store were the latest.
With one shard it went on unasked in four runs of six, and 24 of 40 players went back. With 32 shards, chance mostly made the servers refuse.

Putting back an old site and then the latest also ended 2 to 8 clients as "logged in elsewhere", in four runs of four.

## Cause

Each start took its era from the calendar, but counted its epoch and its incarnations on from the copy. A replica is proof by those two, and logins are ordered by their epochs.

## Fix

A claimant that is no process of the last replica set takes its epoch from the calendar, as an operator's word on a doubted coordinator already did. The other start's disks then have an earlier epoch, and are no proof, or a later one, and their servers refuse to start.

Comparing a sealed replica's era with the placement's would have mended the loss, but not the logins.

## Test

`the_sealed_disks_of_another_start_from_the_same_copy_are_no_proof`, which failed first.

## Cost

After a restart, a shard's epoch is a number of eight digits.
