# A restore that could not succeed first stopped all play

Mended. No era begins for a restore unless the player store is ready.

## How it showed

A tester, a model, ran `restore --while-online` while the store was away. It failed after 30 s, and all 20 players stood still until the store was back.

## Cause

A new era logs every player out, and the new logins need the store. `move_all` began one without looking at it.

## Fix

`refuse_unless_store_is_ready` asks the store itself, since workers take most of a second to miss it. The store must be in the run that the coordinator lists, and every worker that leads a shard must find it ready.
The check is in the server, so it covers a studio's own tool. `release --accept-loss`, which begins an era in one shard, makes it too.

A store that fails after the check still keeps those players out until it is back.

## Test

`a_restore_logs_nobody_out_while_the_store_is_away`, in `testing/end-to-end/server/copies.rs`.
