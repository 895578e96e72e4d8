# `quarantine-lacks-bodies`: a quarantine's record lacks the bodies that the failed step met

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** one failure of a step that depends on a body.
- **Promise:** `docs/reference/api.md` and the runbook: the list has the inputs that lead from the saved state to the failure, and says so if any are missing.
- **What happened:** the entry had one input, and neither the bodies nor a word about them. The runbook's replay did not fail. That was 3 of 3 runs.
- **Control:** a crash on the player's own input, which the replay repeats.
- **Cause:** `Incident`, at `crates/types/src/incident.rs:14`, has no offers. `crates/node/src/serve/quarantine.rs:69` then drops the session's own, by way of `share_state`.
- **Elsewhere:** facts and times that the step learned are not in the list either. That was not tried.
- **Cure to try:** keep the offers that those steps could use, and list them. The cure of `stance-fells-neighbours` needs the same.

## Test

[Its script](../../testing/reproductions/contact/quarantine-lacks-bodies.py), which is expected to fail.
