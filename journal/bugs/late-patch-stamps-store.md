# A patch that had been taken back still named its game to the store

Mended. The store orders the games that it is given, and keeps the later.

## How it showed

A tester, a model, let a patch wait for the store, and took it back from a second terminal. The first command found the store last, wrote version 2 there, and only then failed.
Version 1 played on. When the cluster was gone, `adopt-store` demanded the build that had never been open.

## Cause

An assignment compared only the cluster's ID.

## Fix

Each assignment has a stamp: the coordinator's highest era, and the count of patches. The store keeps it in its record, and an earlier stamp of the same cluster leaves the game as it is.
`patch` stamps the store even if that names its game already, and looks at the cluster's record before each try. `accept-store-loss` names the coordinator's game, and not its server's own.

The count alone would not do. A coordinator that has gone back across an upgrade counts patches anew, and none of them could then have opened the world. Such a coordinator is always in a later era.

An earlier release's `surefoot store` keeps no stamp. On PostgreSQL, assignments take turns by an advisory lock, so the schema is unchanged.

## Test

`a_late_assignment_does_not_take_the_game_back`, in `crates/store/tests/stores/contract.rs`, on every store.
