# `restore-ends-servers`: a restore of quarantined players ends a server for each again

Mended. Four of 20,000 players were in quarantine because `position` crashed on them. Their restore into a new cluster ended two or three servers.

A model suspected it by reading. A tester, another model, showed it with real processes.

## Cause

The quarantine came in a second request, after a whole page of imports. In a crowd the row was written before that, which calls `position`. A read or a login in between could do the same.

## Fix

An import says whether its player is quarantined, and the leader logs that before the state.

## Tests

`the_row_of_a_player_who_is_restored_in_quarantine_is_written_without_its_position`, in `crates/node/tests/behaviour/migrations.rs`.

## Cost

One more field in a request between servers.
