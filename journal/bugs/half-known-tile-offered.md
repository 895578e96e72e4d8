# `half-known-tile-offered`: a view server offers a tile of which it knows only some shards

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** one ordinary fault: a cut between one of two view servers and one server. That server's frames must come last, as when its clock is a few milliseconds behind.
- **Promise:** `docs/build/contact.md`: one who stands still goes on blocking during a fault.
- **What happened:** 1.05 s after the cut, the **other** view server sent that server's players offers without their guards. From 5 to 12 honest players walked through guards who stood still.
  With the clock 8 ms behind, that was 5 of 5 runs, at the first or second cut. With 3 ms it took four cuts. With 1 ms it did not show in 5 cuts, nor with no skew in 16.
- **Control:** the clock is 8 ms ahead. Nobody passed in 5 cuts.
- **Cause:** after 600 ms, the cut server gives the tile to the second view server, and no other server does. `crates/view/src/world.rs:39` takes the division from whichever frame came last.
  So `crates/view/src/offers/offerer.rs:159` finds the tile its own. After 400 ms, line 163 stops waiting for the other shards, although their frames say that the tile is another's.
  Its offers replace the good ones, which had 0.5 s left. The detour comes about 0.1 s later.
- **Elsewhere:** by reading, a rider loses its mount in the same way. So should a view server that starts while it cannot reach one server.
- **Cure to try:** never stop waiting for a shard whose latest frame gives the tile to another view server. Or mark an offer as partial, and let it replace no valid one.

## Test

[Its script](../../testing/reproductions/contact/half-known-tile-offered.py), which is expected to fail.
