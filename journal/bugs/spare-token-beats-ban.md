# A token kept in reserve outlasted a kick or a deletion

Mended. A kick or a deletion bars every token issued before it, also for a player who has never played.

## How it showed

A cheat asked for several tokens and used the oldest. After its kick it logged in with the next. A kick of a player who had tokens but had not used any did nothing at all.

## Cause

The bar rose by 1 ms from the token that had been used, and not to the present. A player who had never played had no session to hold a bar.

## Fix

The leader logs its date in `Change::Bar`. For a player who has never played, a kick makes a tombstone, which reads and backups leave out. With a later token that player starts at the first tick, like any other.

## Tests

In the node's `logins.rs`: `a_token_that_was_kept_in_reserve_…`, `a_kick_or_a_deletion_bars_the_tokens_of_a_player_who_has_never_played`, which also crosses an eviction and a crash, and `a_player_who_was_kicked_before_it_ever_played_…`.

## Cost

A new entry in the log, so the protocol between servers has changed. Each kick of an unknown ID leaves a small row in the store.

## The attack

Somebody else kicked players who had never played, and then crashed a real server and restarted the cluster. Their earlier tokens were still refused, and reads left them out. Fresh tokens worked, with no report of lost progress.

## What is left

The bar is a date, and servers' clocks may differ by a second before they are outvoted. So a token from the last moment before a kick could pass: see [`fast-token-beats-kick`](fast-token-beats-kick.md).
