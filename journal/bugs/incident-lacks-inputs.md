# `incident-lacks-inputs`

Mended. If over 32 inputs led to a crash, the quarantine's list lacked some, and did not say so.

A tester, a model, found it with real processes. It takes a crash of the game in a packet with over 32 new inputs.

## How it showed

The project's C client sends nothing for 0.4 s, and its last inputs crash the step. The saved state is of tick 305, and the list has the inputs of ticks 338 to 342. **The 32 between are kept nowhere,** and the answer does not say so. A failure that depends on the state cannot be replayed.

Runs that showed it: 4 of 4. With no silence, 0 of 3.

## The promise

`docs/reference/api.md`: "The list gives the cause, and the inputs that lead from the saved state and its pending commands to the failure." `docs/recover/runbook.md` says to replay the failure from those.

## Cause

`Guard::note_input` (`node/src/guard.rs`) takes its count modulo `KEPT_INPUTS`, so the 33rd input of a run forgets all before it. The steps of that pass were never sent to a follower or to the disk.

## Elsewhere

The count runs on across passes while a worker has only one player, so it can then wrap inside any packet with several inputs. Another player's packet between two of this one's, in one pass, also ends the run. So do fillers, and a failing filler lists no inputs at all.

## Fix

The guard keeps a ring of the worker's last 512 inputs, each with its session and tick (`node/src/guard/recent_inputs.rs`). An incident takes up to 256 of its player's, which is more than a session can bank. A failing filler lists them too. If any tick between the saved state and the last input is missing, the message says how many.

## Tests

`an_incident_has_all_the_inputs_that_a_session_can_bank_although_others_came_between`, in `crates/node/src/guard.rs`.

## Cost

An input makes the same stores as before, and two loads fewer. But they go round 12 KB for inputs of 8 bytes, where they used to stay on two cache lines.
