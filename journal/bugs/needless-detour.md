# `needless-detour`: a login that waits for room is carried

Open for a login's first wait. Mended for the tries that follow a refusal.

## How it showed

Direct clusters that were offered 1.3 times their capacity [broke T2 in three runs of six](../../reports/twice-the-players.md), by a silence of just over 250 ms.
We printed every such silence in 12 more runs, and five had some: 2 to about 25 players each, for 240 to 300 ms. All began at the kill, and all five clusters were then still letting refused players in. No surviving leader's commit had stalled.

## Cause

A client asks to be carried once its leader has been silent for 250 ms, and tries the direct way 250 ms after its Welcome. It took its own wait after a refusal for such a silence, so a refused player came back by a detour.
A carried player notices the crash of two servers, and the lab takes only its carrier's for a fault that hit it. That those players were the silent ones is inferred: bundled runs, which take no such detours, did not show this.

## What is mended

A refusal makes the client forget its route, and with that the silence. The test is `a_player_who_was_refused_comes_back_by_no_detour`. With that, [none of 12 direct runs](../../reports/admission.md) broke T2.

## What is open

A leader also says nothing while a login [waits for room](slow-joins.md), for up to 1.2 s. `a_login_that_waits_for_room_takes_no_detour` is expected to fail.

| Option | Why not |
| --- | --- |
| The client takes no detour for 1.5 s after a challenge from the leader itself | A cut that began just then would cost nearly all of the 2 s |
| The leader answers with a Redirect to itself | A client that follows each Redirect at once would ask at full speed |
| A new Answer that says to ask again | The right cure. It changes the protocol |
