# `closed-patch-skips-online`

Mended. If the world was closed for one build and `patch` was then run from another, its dry run missed the states of all who were online. It named nobody and succeeded, and those players were then quarantined.

A tester, a model, found it with real processes. It takes `patch --keep-closed`, or a patch that is cut short or whose build cannot start, and then a mended build.

## How it shows

A player logs in at 0, and moves to 500. `patch --keep-closed` switches to a second build. 8 s later, a third build's `patch` prints "Players tried: 1 on version 1", and opens the world.

| The third build | Outcome | Runs |
| --- | --- | --- |
| has a level that ends at 100 | The player is quarantined at its login | 2 of 2 |
| has a `migrate` that crashes at 500 (`--crash`) | The same, and a server ends | 2 of 2 |
| comes with no patch before it (`--control`) | "Player 1 fails", and nothing is done | 2 of 2 |

## The promise

"The new build is tried on every online and saved player" (docs/operate/patching.md). This player has not moved since the dry run: it could not.

## Cause

`check` (crates/server/src/cli/patch/stages.rs) calls `try_players(is_open)`, so with a closed world `dry_run::run` reads only the store. But closing writes players to the replicas, and they had not reached the store 8 s later. Their rows are from their logins, or up to five minutes old.

## Elsewhere

By reading, `patch --dry-run` on a closed world says "This build could take every player" on the same rows. That is the look which `--keep-closed` invites. Even in an open world, the dry run takes an online player from the feed, which lacks its pending commands.

## Fix

In a closed world the dry run asks each leader for its players in memory, with their pending commands. If no leader answers, it refuses, and says to go back first. The way back makes no dry run, and still needs no server.

To write everybody to the store while the world is closed was weighed. It would load the store in every patch, just as all log in again.

An open world is asked in the same way. Its feeds lacked pending commands, and could miss a shard that moved between two of them. They remain only for the upgrade from `9f52cbd2`. The commands that wait for a deleted player are tried too.

## Test

`a_third_build_is_tried_on_those_who_were_online_when_the_world_closed`, and `the_dry_run_tries_the_commands_that_wait_for_a_deleted_player`.
