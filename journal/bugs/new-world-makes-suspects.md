# `new-world-makes-suspects`

Mended. If a client played on into a new, empty cluster and its first state there was lost, the honest player was listed as a suspect.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3, while attacking the fix for [`client-loops-in-new-world`](client-loops-in-new-world.md). `/v1/suspects` listed each of four clients with 10 or 11 strikes.

## Cause

Until its first state, the new connection reports the old world's confirmed tick. The leader gave each such packet a strike, and no reply.

## Fix

Until a client has reported a state that its session can have had, a tick from the future earns no strike. It draws the whole state, at the usual rate. The packet is still dropped, so a cheat gains nothing.

## Elsewhere

A first state that is only late goes the same way. So do clients of `9f52cbd2`, which never play in the new world.

## Tests

`a_player_whose_first_state_in_a_new_world_is_lost_gets_another_and_no_strike`, in the node's `suspects`.

## Cost

None.
