# `stale-server-puts-fact`: a server that had missed a patch stored a new fact as an old one

Mended. A tester, a model, cut a server off during a patch, and put a fact through it as it came back. The backend put 7,000, the new servers migrated it, and players knew 7,000,000.

## The cause

The server judged whether the world was open by its own copy of the cluster's record, however old, and wrote straight to the store.

## The fix

Once it has closed the world, `patch` appends a **fence** to the log of facts: a record that names the cluster and the version of its record. An append succeeds only at the head that its server has read, so no server can write without having seen the fence.
One whose record is older answers 503 (`server/src/facts/fence.rs`).

A coordinator that was restored may never reach that version again. So such a server also makes a write in the coordinator and waits to see it. After that its record is fresh, and decides alone.

The fence is the deletion of a name that no fact can have, so both stores and earlier builds take it as they are. A server of an earlier build does not obey it, which leaves the first patch from such a build unfenced.
Any record could hide a loss from servers that doubt the store, so `patch` refuses unless some server gives the facts.

Having the store check the game was not built. The store learns of the game only at the opening, so the closed stage would stay unfenced.

## Cost

A patch that changes a game with facts is closed for one more request and one write to the store. A server that has missed a patch which was taken back changes no fact until it reaches the coordinator.

## Test

`a_server_that_has_missed_a_patch_changes_no_fact_until_it_has_asked_the_coordinator`, in the host's `rover`.
