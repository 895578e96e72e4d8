# `far-clients-refuse-referrals`: a distant client takes every referral for forged

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** hang. **It takes** a round trip of over 0.8 s, and a tile whose view server is not in the client's ticket, as after one was added or replaced.
- **Promise:** `docs/protocol/view-protocol.md`: a client follows one Referral for each knock. `Watcher::set_servers`: "Any live one leads to all the others". The client is meant to play at round trips of up to 2 s.
- **What happened:** at 0.9 s, with five or six view servers, 16 of 20 clients saw nobody for 11 to 32 s, in 3 of 3 runs. It seems to end only when the owner happens to name the right one.
- **Control:** a round trip of 0.7 s. All had views within 2.2 s, in 2 of 2 runs.
- **Cause:** `crates/client/src/watcher.rs:174` keeps the echoes of 8 knocks, which are 100 ms apart. Line 187 then takes every Referral for forged.
- **Elsewhere:** by reading, a lost Moved leads such a client to the same search, in the middle of play.
- **Cure to try:** keep echoes for some seconds, or knock more slowly on a long round trip.

## Test

[Its script](../../testing/reproductions/views/far-clients-refuse-referrals.py), which is expected to fail.
