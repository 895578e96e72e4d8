# `stack-flickers`: players on one spot flicker in a view

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** plain use: more than 108 players on one spot, as at a spawn point, and others who move.
- **Promise:** `docs/build/views.md`, "No flicker": a player "stays until it has fallen eight places further".
- **What happened:** with 200 on one spot, players who stood still vanished about 13 times a second, and the client drew up to 196 at once. With 130 it was 7 times a second. 3 of 3 runs.
  80 figures on one spot did the same, in one run.
- **Control:** they stand a millimetre apart. None vanishes, in 2 of 2 runs.
- **Cause:** `crates/view/src/snapshot.rs:309` and `:325` keep whichever of the equally near the tree yields first. Any mover rearranges the tree. `crates/view/src/choice.rs:109` does not look again for those in view.
- **Elsewhere:** by reading, offers and `/v1/near` use the same search. So which bodies of a stack are offered may change with each round.
- **Cure to try:** break ties by session ID, in the search and in the key at `crates/view/src/choice.rs:116`.

## Test

[Its script](../../testing/reproductions/views/stack-flickers.py), which is expected to fail.
