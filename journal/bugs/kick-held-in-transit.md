# `kick-held-in-transit`

Mended. If a balancer or the network held a kick back until its repeat had been answered, it kicked a player who had come back.

## How it showed

A reader, a model, pointed out that [`late-kick`](late-kick.md) left this, and a script showed it.

## Cause

A kick had no key, so no server could tell a late copy from a new kick.

## Fix

A kick takes an `Idempotency-Key`, which `AdminClient` sends. Each shard logs the keys of its last 1,024 kicks and releases (`node/src/state/done_acts.rs`), and a known one does nothing.

A kick with no key is still a new kick each time that a server gets it. Its late copy has the very bytes of a new one, so no server can do better.

Keeping the key among the player's commands, as a deletion does, was rejected: it would take a number from the pending ones.

## Elsewhere

[`late-copies`](late-copies.md) has the other requests.

## Tests

`a_late_copy_of_a_kick_is_known_by_its_key`, in `testing/end-to-end/server/requests.rs`. The script, with one key on both copies, was right too.

## Cost

One more small entry in the log for each kick, and up to 8 kB in a shard's snapshot.
