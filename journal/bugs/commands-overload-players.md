# `commands-overload-players`: a gift to a million offline players leaves a tenth of inputs on time

Open, until the tester's script has passed with the fix below. A tester, a model, found it with full batches of commands on eight connections. Workers that were 40% busy went to the top level, and each server took over 1.2 GB.

## Cause

Requests and the store's answers each had 10 ms of every pass. Batches of commands had no quota. The only bound on memory was 2,048 resting players for each shard, or 819,200 with the default shards.

## Fix

- Requests get 2 ms of a pass, after the players' packets, and so do the store's answers. That holds for reads, backups and restores too.
- A worker holds 8,192 offline players for commands, kicks and deletions, however many shards it leads. Logins keep their own bound, so a gift cannot use that up.
- A server works on 4,096 commands of large batches at a time, and repeats a refused batch less often.

A share that shrinks with the level of overload was rejected, since view servers are fed by requests too.

## What is left

The script needs twelve free cores, and has not been run at that size. One run with one worker a server, on a machine too noisy to judge time, took 135,000 commands and refused none. No server had over 223 MB.
Few inputs were on time in it: 28 to 78% before the gift, and mostly under 20% during it.

Each read still has its owner [renew its lease](../decisions/million-with-spares.md#a-pulse-of-our-own), which only a large fleet feels. Players with thousands of commands still make long checkpoints.

## Test

`a_gift_to_offline_players_holds_a_bounded_number_in_a_workers_memory`.

## Cost

A worker with many shards changes at most about 6,000 offline players a second, by arithmetic, where it changed 13,000. That run had 2,500.
