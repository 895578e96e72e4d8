# `cut-opens-wall`: a cut from a view server to a server lets honest players through guards

Open, and partly mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** one ordinary fault: a cut, one way, from a view server to a server.
- **Promise:** `docs/build/contact.md`: one who stands still goes on blocking during a fault. And `docs/build/views.md`: after a second, a view server asks by way of another server.
- **What happened:** that server's players had no offer for 2.05 s, and an offer lasts for 1.5 s. From 2 to 6 honest players walked through guards who stood still. That was 5 of 5 runs, within four cuts.
- **Control:** the cut is both ways. The gap was 1.15 to 1.21 s in 12 cuts, and nobody passed.
- **Cause:** `crates/cli/src/view/feed.rs:265`. The requests for a frame and for offers time out together. If the sender of offers wakes first, line 308 has not yet cleared the shards, and `way.via` is still empty.
  It sends the next offers the direct way, and waits for another second while the detour stands ready.
- **Elsewhere:** the request for figures, at line 236, reads `via` in the same way. A detour by way of a server that then dies has the same race.
- **Cure to try:** abandon the request in flight when `via` changes. Give offers a timeout of about 300 ms, since older ones are dropped as stale anyway.

## What was tried

The owner now [renews a player's last offer](stall-opens-walls.md) while any view server asks it for frames. In the one run after that, one player passed at the eighth cut, where six had at the first. That one is not traced, and the gap of 2 s remains.

## Test

[Its script](../../testing/reproductions/contact/cut-opens-wall.py), which is expected to fail.
