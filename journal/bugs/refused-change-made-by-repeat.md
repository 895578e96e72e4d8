# `refused-change-made-by-repeat`

Mended. A change of facts that got 412 could still be made, by a late copy with the same `Idempotency-Key`.

A tester, a model, found it with real processes. It takes one server that is frozen for a moment, or just a repeat.

## How it showed

The backend claims a fact with `if_revision` 0 and a key. The first copy waits at a frozen server, and the repeat gets 412, since a rival has the fact. The rival deletes it, and the server thaws. The fact now has the value of the request that was refused, and a further repeat gets 200.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, where the first answer is 200 and the late copy changes nothing.

## The promise

"For an hour, the same request with the same key gets the first answer, and changes nothing" (docs/build/world.md, and `openapi.json`). The warning of that page about `if_revision` 0 speaks of a request that timed out, and names no key.

## Cause

Only a change that is made leaves a receipt: `Keeper::try_changes` (crates/server/src/facts/keeper.rs) appends nothing for a refused verdict.

## Fix

A 409 or 412 of a request with a key now commits a receipt whose name has the status. A copy gets that status again, and the first reason if that still holds. A second tester found that the first version gave no reason.

## Elsewhere

An accepted loss purges receipts with all else that is older. Every `if_revision` above 0 from before it fails then.

## Tests

`a_late_copy_of_a_refused_change_is_refused_too`, in `games/puck/bin/tests/world/refusals.rs`.

## Cost

Such a refusal takes one commit, and leaves a record for an hour. It waits for no witnesses, so a store that goes back at once can lose it.
