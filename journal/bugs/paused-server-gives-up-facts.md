# `paused-server-gives-up-facts`: a paused server accepts a loss of facts after its deadline

Mended. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Lost data.** The facts are in doubt, and a hypervisor pauses the server that gets `{"accept_loss": true}`. It is `paused-server-accepts-loss`, for facts.
- **Promise.** "No server takes the request after that time". confirmed-dates.md: an operator's word is confirmed "Always".
- **Runs.** The deadline passed, and another server still said that the facts were in doubt. The server woke 6 s after the deadline, and answered 200. `merge-store` of the later copy then exited with 0 and left the old value: the confirmed change was gone for good. 4 of 4, two on each store. With clocks that run on: 503, and the merge brought it back, 2 of 2.
- **Cause.** `refuse_late` (`facts/src/keeper.rs:285`) confirms the date only if the log's head is near the deadline or later. In doubt, the head is an old copy's and no change can be made, so it never does. "An earlier head has no later change to undo" is false for an acceptance.
- **Elsewhere.** By reading, `accept-store-loss --facts` and any restore that accepts the facts' loss.
- **Cure to try.** Always confirm the date for a change with `way.accepts_loss`, or whenever the standing is `Doubted`.

## The fix

`refuse_late` confirms the date for every change that accepts a loss while the facts are in doubt, and refuses one if too few servers answer.
The first try did so with no doubt too, and failed `an_acceptance_with_no_edits_needs_no_other_server`.

## Test

[The tester's script](../../testing/reproductions/requests/paused-server-gives-up-facts.py).

## Cost

An acceptance waits for one round trip between the servers.
