# `xdp-keeps-dead-neighbour`: AF_XDP keeps a neighbour's old card

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang. One ordinary fault:** a relay on the servers' own subnet returns on another card, where the network answers ARP for its machines, as clouds do.

- **Promise.** `docs/operate/xdp.md`: replies follow routes and neighbours as they change. `docs/operate/relays.md`: "A relay restarts".
- **Seen.** 0 of 12 play after 35 s, and the relay blames its secret. All play once the stale entries are deleted. 3 of 3. Sockets mend it in 11 to 13 s, 2 of 2.
  With the kernel's default timers it ended after 71 s, probably when the kernel collected the entry. By `gc_thresh1`, a machine with under 128 entries never does that. The tester could not set that.
  The script shortens `base_reachable_time_ms` to 12 s, for the control's sake. At 2 s the kernel probes without end by itself, and the bug did not show in 3 runs.
- **Cause.** `net/src/xdp/survey.rs:69` has the kernel check only gateways. A stale peer on the link is used for ever.
- **Elsewhere.** A proxy, a NAT or a gateway for browsers on the same subnet.
- **Cure.** Treat a stale entry as unknown, so that one reply goes through the kernel and has it checked.

## Test

[Its script](../../testing/reproductions/paths/xdp-keeps-dead-neighbour.py), which is expected to fail.
