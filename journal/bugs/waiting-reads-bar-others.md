# `waiting-reads-bar-others`

Open. While the store is away, a `/v1/read` of one online player takes 9 s, because reads of offline players hold the server's quotas.

A tester, a model, found it with real processes. The fix of `large-read` brought it in.

## How it shows

The store is killed. Sixteen threads each read 4,096 offline players, and repeat after their 503. A read of one online player then takes 9.0 to 9.6 s, while `GET /v1/players/7` takes 0.01 s.
With `--few`, the threads read only one player each, and the online player has had 600 commands. The delay is the same.

Runs that showed it: 2 of 2, 1 of 1 with `--few`, and 0 of 1 with `--control`. It showed in 0 of 2 before the fix, and in 0 of 1 on `9f52cbd2`.

## The promise

While the store is away, only "a request for a player who is not in memory" fails (docs/api.md). The guide now admits the wait beyond 32,768 players. But it gives the four turns to "reads that have players with over 512 commands", and with `--few` no other read has any.

## Cause

`Bulk::ask` (crates/server/src/http/bulk.rs) holds its permits through the 10 s in which it waits for the store, although it holds no player then. Every read of up to 256 players also takes one of the four large turns, if one is free.

## Elsewhere

By reading, not run: `/v1/command-outcomes`, and a stalled shard in place of the store.

## Proposed cure

Give the turns that are taken on speculation a pool of their own. Keep some of the players' quota for short reads.

## Test

[Its script](../../testing/reproductions/store/waiting-reads-bar-others.py) is expected to fail.
