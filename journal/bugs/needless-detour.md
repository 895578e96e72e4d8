# `needless-detour`: a login that waited for room was carried

Mended. A player whose login had waited could be [carried](../../docs/internals/carrying.md) for its first quarter of a second, and so notice the crash of one more server.

## How it showed

Direct clusters that were offered 1.3 times their capacity [broke T2 in three runs of six](../../reports/twice-the-players.md), by a silence of just over 250 ms.
We printed every such silence in 12 more runs, and five had some: 2 to about 25 players each, for 240 to 300 ms. All began at the kill, and all five clusters were then still letting refused players in. No surviving leader's commit had stalled.

## Cause

A client asks to be carried once its leader has been silent for 250 ms, and tries the direct way 250 ms after its Welcome. It took its own wait after a refusal for such a silence, so a refused player came back by a detour.
A carried player notices the crash of two servers, and the lab takes only its carrier's for a fault that hit it. That those players were the silent ones is inferred: bundled runs, which take no such detours, did not show this.

## Fix

A refusal makes the client forget its route, and with that the silence. With that, [none of 12 direct runs](../../reports/admission.md) broke T2.

A leader also said nothing while a login [waited for room](slow-joins.md), for up to 1.2 s. Once a login has waited 100 ms, it now gets a new Answer, Deferred, after which the client keeps to that endpoint. Older clients ignore it.
In the test, 2,847 packets had been carried. An answer for want of room alone left 170. So the leader also answers a login that waits for the store, and one that meets its limit of 8,000 a second.

| Option | Why not |
| --- | --- |
| The client takes no detour for 1.5 s after a challenge from the leader itself | A cut that began just then would cost nearly all of the 2 s |
| The leader answers with a Redirect to itself | A client that follows each Redirect at once would ask at full speed |

## Tests

`a_player_who_was_refused_comes_back_by_no_detour` and `a_login_that_waits_for_room_takes_no_detour`, in the node's `admission`.

## Cost

An answer of 42 bytes to each Join that waits, and 25,000 a second at most beyond the limit on logins. It spares the Join to a follower, and the Redirect, that came before each try.
