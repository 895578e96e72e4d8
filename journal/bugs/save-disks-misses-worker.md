# `save-disks` called copies whole that lacked a worker's directory

Mended. Each disk notes how many workers every member has, and `save-disks` wants the directory of each.

## How it showed

A tester, a model, gave the command copies of three servers' `data`, two of which lacked `worker-1`. The third server had crashed earlier, and so had old replicas of every shard.
The command exited with 0, and 9 to 12 of 40 players had lost a confirmed command.

## Cause

`check_complete` counted servers, and any old replica stood for its shard.

## Fix

A server's `coordinator-*.json` now has a key `worker/SERVER.INDEX` for every member's workers, with version 0, as it has for retired servers. For each member, the command goes by the disk that has seen its latest start.
It refuses a missing directory unless `--others-are-lost` is given. It also refuses copies of which none has that file, since those passed for a cluster with no other member.

Disks of earlier releases have no such keys. Each of their servers must have as many workers as the largest copy that was given. If all of those copies lack the same last directory, only a shard that is on none of them shows it.

A directory that lacks one shard's files cannot pass: a worker keeps all its shards in one journal, whose head says how far it must reach.

## Test

`copies_of_disks_that_lack_a_workers_directory_are_refused`, in `testing/end-to-end/server/copies.rs`.
