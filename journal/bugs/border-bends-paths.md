# `border-bends-paths`: neighbours are drawn on chords after a change of view server

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** plain use: several view servers, a crowd, and a watcher who walks into another's tile.
- **Promise:** N4. The views came at the full rate, and none was lost.
- **What happened:** for about 1.5 s after each crossing, among 99 runners, neighbours were drawn on chords. They were up to 3.8 m from their rewinds.
  With a crossing every 7 s, that was 5 to 6% of all drawings, in 3 of 3 runs. With no outfits it was over 2%, and up to 1.6 m.
- **Control:** the same walk within one tile. 0 and 4 of 27,522, and 118 mm at worst.
- **Cause:** `crates/view/src/stream.rs:240` gives a new stream's first neighbours `Way::Unknown`. Lines 381 and 382 then send neither a cut nor bends.
  So the client draws one line from the old view server's last sighting. The new stream needs a second or more to name everybody, which makes that line long.
- **Elsewhere:** a client's view server also changes when one starts, stops or is restarted.
- **Cure to try:** send a cut for `Way::Unknown`, or let the client cut when a first sighting of a new stream comes over a few ticks after the last. That costs a jump.
  To avoid the jump, the new view server could send bends from its trails. It must then ask `may_see` about those reads.

## Test

[Its script](../../testing/reproductions/views/border-bends-paths.py), which is expected to fail.
