# `views-keep-dead-flow`: a client keeps its dead flows to the view servers

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang of views. Plain use:** a rolling update of `deploy/kubernetes/views.yaml`, on a network that does not flush tracked flows when a `hostPort` moves. Some plugins do flush them.

- **Promise.** `docs/build/views.md`: clients "try the other view servers". It is the mended `client-keeps-dead-flow`, for views.
- **Seen.** After both pods are replaced, 5, 6 and 8 of 8 players see nobody 55 s later. They play on, and a newcomer sees them all. 3 of 3. With pods that keep their addresses, 0 of 2.
- **Cause.** `sdk/player/src/sockets.rs:35` takes a fresh port only while the player is not playing. Its knocks keep both dead flows alive.
- **Elsewhere.** A flow to a spare relay or a follower that died while the player was playing.
- **Cure.** Give views a socket of their own, and renew it while the watcher searches.

## Test

[Its script](../../testing/reproductions/paths/views-keep-dead-flow.py), which is expected to fail.
