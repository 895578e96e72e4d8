# An upgrade closed the world while the store was away

Mended. Every patch [looks at the store](patch-on-behind-store.md) before it closes the world.

## How it showed

A tester, a model, patched to another build of the same game while the store was away. The world closed and could not open, on either build, so all 20 players stayed out.

## Cause

Only the dry run touched the store before the world closed, and it was skipped for the same game.

## Fix

The check of the store is a step of its own, whether or not a dry run follows.

## Test

`an_upgrade_closes_no_world_while_the_store_is_away`, in `testing/end-to-end/server/patched_stores.rs`.
