# `full-relay-draws-movers`

Mended. When a relay died, its players could move to one that was full, and pause for up to 4 s although another had room.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3, while attacking the fix for [`full-relay-says-nothing`](full-relay-says-nothing.md). Two relays of four were full, and a third died. 4 to 8 players of 40 paused for over 2 s, against T3.

## Cause

A full relay refused only Joins. It passed a stranger's Probe, and the challenge that this draws. The client kept to the first relay that brought one, which then dropped its States.

## Fix

A full relay drops strangers' Probes too. It still passes their Inputs, by which its own players come back from another address.

## Elsewhere

A relay that fills up between a Probe and the first State still drops that, and the client then searches again.

## Tests

`a_full_relay_draws_nobody_who_is_looking_for_another`, in `crates/relay/tests/relay/strangers.rs`.

## Cost

None.
