# `far-mount-not-offered`: a rider falls off a mount that is teleported far away

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** plain use, with two or more view servers.
- **Promise:** `docs/build/contact.md`: a rider's offer always has its mount, whatever the crowd or the distance.
- **What happened:** mounts were teleported to the other view server's tiles. All 6 riders lost them and fell off, in 3 of 3 runs. So the same teleport has two outcomes, by the hash of the tiles.
- **Control:** a teleport of over 1 km to a place of which the rider's view server is told. All stay on.
- **Cause:** `crates/view/src/offers/offerer.rs:184` looks in its own snapshot, and `crates/view/src/frame.rs:83` deals a player only to the view servers within its range.
- **Elsewhere:** by reading, with a range under 30 m a rewind can lack a rider or its mount for the same reason. Line 184 also calls `may_see` for a pair that is out of range, against its terms.
- **Cure to try:** offer a mount only within the view range, on any number of view servers, and say so. Or have a view server name the mounts that it lacks in its request.

## Test

[Its script](../../testing/reproductions/contact/far-mount-not-offered.py), which is expected to fail.
