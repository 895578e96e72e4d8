# `outfits-overfill-first-view`: with outfits, a first view names fewer than 32

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise, and a small one. **It takes** plain use: full outfits.
- **Promise:** `docs/build/views.md`: "Any view that arrives names the first 32, whatever was lost before".
- **What happened:** with outfits of 24 bytes, each first view named 26. 12 of 12 logins, in 2 runs.
- **Control:** no outfits. Each named 51.
- **Cause:** such a whole sighting takes about 45 bytes, and a view is one datagram (`crates/wire/src/view/stream.rs`, `MOST_BITS`).
- **Cure to try:** send a second datagram. Or name the first 32 without their outfits, and mark those as yet to come.

## Test

[Its script](../../testing/reproductions/views/outfits-overfill-first-view.py), which is expected to fail.
