# `xdp-drops-class-e`: the direct paths drop addresses in 240.0.0.0/4

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang. Plain use, on a private network in 240.0.0.0/4.**

- **Promise.** `docs/operate/xdp.md` says that only multicast and loopback addresses are dropped.
- **Seen.** Nobody plays, and the relay is ready. 3 of 3. Sockets 0 of 2.
- **Cause.** `net/src/frames/frame.rs:106` refuses `224..`. memif shares that line, and `xdp/survey.rs` has the same range.
- **Cure.** Refuse 224 to 239, and 255.255.255.255.

## Test

[Its script](../../testing/reproductions/paths/xdp-drops-class-e.py), which is expected to fail.
