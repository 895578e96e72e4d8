# `backup-forgets-old-kick`

Open. If a player was kicked under `9f52cbd2` and has logged in since, the new build's backup lacks that bar. After a restore into a new cluster, the barred token plays.

A tester, a model, found it with real processes. It is what is left of `new-cluster-forgets-bars`, and needs a token that outlives the upgrade and the restore.

## How it shows

Under `9f52cbd2` a token is issued, the player is kicked, and it comes back with a new token. After the upgrade the first token is still refused. The new build's backup is restored into a new cluster, and there that token plays.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, in which the kick comes after the upgrade. The script needs `$SUREFOOT_OLD_BIN`. An old kick or deletion with no later login does stay in force.

## The promise

A kick "bars every token that has been issued for the player so far" (docs/api.md), and a backup holds "the bars of kicks" (docs/backup.md).

## Cause

An old row has its bar in `oldest_token_unix_ms`. `bar_of` (crates/node/src/serve/kick.rs) exports that only while the last login is the dismissed one.

## Elsewhere

By reading: `Session::from_row` clears `dismissed` for another cluster's row, so after `adopt-store` no old kick reaches a backup. And a backup never has `oldest_token_unix_ms`, so in a new cluster tokens that a later one had replaced are good again.

## Proposed cure

None has been tried. Put `oldest_token_unix_ms` into every backup, and have an import raise the player's to it.

## Test

[Its script](../../testing/reproductions/migrations/backup-forgets-old-kick.py) is expected to fail. It needs the programs of `9f52cbd2`, so CI does not run it.
