# `outrun-later-login`

Mended. A stranger who outran a player's packets could keep its replies for good after any gap of a second in them, with no cut and no NAT.

A model found it in the node's test cluster, while testing a cure for [`outrun-behind-a-cut`](outrun-behind-a-cut.md). `SECURITY.md` had listed every outrun login as not defended.

## How it showed

The player lost its replies for 1.15 s, once. It then got no state for the rest of the 8 s, and logged in twice in vain. After a gap of 0.9 s it played on at once.

## Cause

A silent client logs in again after a second, and the stranger outran that login. So the new connection was at the stranger's address, and the client [asked for](../../docs/protocol/protocol.md#asking-for-an-address) that very address.
It could ask for no other, since an address's tag was keyed by the connection.

## Fix

Tags are keyed by the cluster's shard key, so they outlast a login. The client keeps the addresses at which it has heard states, and counts a new login as a move.
It now has states again within 0.5 s of the gap's end, for gaps of 0.65 to 7 s, three kinds of NAT and four of stranger.

To keep only the last address would be shorter. But a stranger can hand on 25 states and then force another login with a Reset, and the client would forget its own.

## Elsewhere

A client's first login has nothing to go by, and stays undefended. So does the first at a new address. Clients of `9f52cbd2` treat tags as opaque, so they play as before, and gain nothing.

## Tests

In the node's `strangers`, `a_stranger_who_outruns_a_later_login_cannot_keep_the_replies` has the gap that failed before.
In `outrunning`, `a_stranger_cannot_keep_the_replies_of_a_player_who_has_logged_in_again_from_elsewhere` guards the fix.

## Cost

A player who has logged in again from a new address asks for its first one for 600 ms, as any that has moved does. Behind a cut and against a stranger, it pauses for up to 1.2 s. If it is carried, it goes back to its owner only once in 5 s.
Whoever has the shard key can compute tags, and so look for a host that passes for a player's.
