# `thawed-view-cuts-corners`: a view server that stood still answers rewinds from a straight line

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** one ordinary fault: one of several view servers stands still for 0.6 to 2 s.
- **Promise:** N4. `docs/build/rewind.md`: the answer is 410 "less than 300 ms after that place came to its view server", and of a long line, "Clients drew the same line".
- **What happened:** the watcher turned to the other view server, and drew a runner on its true path. The first came back, and took its tile again.
  It answered rewinds into its absence with 200, `trailing: 0` and no missing shard, from one straight line across the gap. The runner was up to 3.3 m from where it had been drawn. So a hit is judged a miss.
  That was so for 330 of 341 drawings, in 4 of 4 runs, with pauses of 1.1 and 1.5 s. A view server that was unplugged for 1.5 s did not show it, in one run. Its gap was probably over 2 s.
- **Control:** no pause. None, in 2 of 2 runs.
- **Cause:** `crates/view/src/history.rs:202` joins reads that are up to 2 s apart. Line 209 sees the same division on both sides, since this view server got no frame while it was left out.
  It does keep a seam, but `crates/view/src/history/seam.rs:51` only asks whether somebody could have come from beyond the range. With a range of 200 m, nobody could.
- **Elsewhere:** by reading, the same holds when only the target's view server misses reads, and the shooter is across the border. A cut from one server, until the detour is found, is enough.
- **Cure to try:** have each part say whether its sender has dealt this shard to anybody since this view server's last read. The `Dealer` knows. If it dealt without this view server, begin a new series, so that the gap gets 410.

## Test

[Its script](../../testing/reproductions/views/thawed-view-cuts-corners.py), which is expected to fail.
