# `drain-denies-survival`: with three followers, `drain` says that no crash would be survived

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer of `drain`, on the safe side.
- **It takes:** plain use, with three followers and four servers.
- **Promise:** `docs/operate/zones.md`: with three followers, a shard is unprotected "while one crash would still be survived".
- **What happened:** `drain` said "Until it restarts, the other servers are too few to survive a crash." `status` said that they would survive one, and they did, with a pause of 0.3 s. It showed in 2 runs of 2. The control, with two followers, was right.
- **Cause:** `crates/cli/src/command/remote.rs:130` goes by the exposure `too_few_servers`, which now also means too few for two crashes.
- **Elsewhere:** by reading, the warning is missing where it is due. With zones of two, one and one servers, the drain of a lone server leaves `too_few_zones`, and a crash that stops play.
- **Cure to try:** go by `crashes_survived`.

## Test

[Its script](../../testing/reproductions/status/drain-denies-survival.py), which is expected to fail.
