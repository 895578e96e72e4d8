# A restore undid deletions and visits that came while it read its file

Mended. A restore notes a moment of each shard as it starts, and spares whoever is connected then, logs in or is deleted.

## How it showed

A tester, a model, deleted one player, and let another play and leave, while `restore --while-online` read its file for the first time. The command brought the first back, took the second's steps away, listed neither, and exited with 0.

## Cause

Only the new era marked who was to be spared, and it begins after the whole file has been checked. That gap grows with the world.

## Fix

`GET /v1/restore-start` gives each leader's epoch and clock, and the players who are connected. A session already keeps the stamp of its last login, which is of the same kind, and a deletion now sets that stamp too.
Each import carries its shard's moment, and is refused if the stamp is not earlier. A login has the stamp of its cookie, so the leader voids the cookies that it has given until then. No stored format changes.

Without `--while-online`, the command now looks for online players both before and after it reads the file.

## What was not done

An era that is no loss, begun before the first reading, would mark the start too. But it logs every player out, and a restore that then refuses its file must have changed nothing.

## Tests

`a_restore_spares_whoever_leaves_visits_or_is_deleted_before_it_has_begun_its_era`, in `testing/end-to-end/server/copies.rs`, holds the command's request for its era up.
`a_visit_or_a_deletion_between_a_restores_start_and_its_era_is_spared_and_nothing_else`, in `crates/node/tests/behaviour/restores.rs`, adds failovers.

## Cost

A login that is under way as a restore starts takes one more round trip, and one within 50 ms of the player's deletion waits for the rest of that time.
