# `partial-views-keep-ghosts`: players who have gone are drawn for as long as views are partial

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** plain use: a low view rate, a busy crowd with outfits, and a change of view server.
- **Promise:** `docs/build/views.md`: "A player has gone once views have lacked it for 0.3 s and three in a row". N1: everybody whom a view names is in range.
- **What happened:** a client at one view a second was teleported into a crowd of 200 runners. **It drew five players who were 2 km behind for 52 s,** in 2 of 2 runs.
  In one run each, it was 5 s at two views a second, and 1.6 s at twenty. With no outfits it was 6 s.
- **Control:** the crowd stands still. They go after 6 views.
- **Cause:** `crates/view/src/stream.rs:215` calls a view partial while any newcomer is unsent, and in such a crowd one always is. Its bound, at line 29, is 50 views and not a time.
  Until then `crates/wire/src/view/stream.rs:243` lists everybody of the last stream as in view.
- **Elsewhere:** by reading, one who hides, is kicked or logs out just as the stream changes stays too, at its last place. Figures use the same code.
- **Cure to try:** bound it by time, in the client too. Count only those of the stream's first choice as unsent. The client can also drop at once whoever is out of its range.

## Test

[Its script](../../testing/reproductions/views/partial-views-keep-ghosts.py), which is expected to fail.
