# `xdp-answers-from-elsewhere`: with AF_XDP on a second card, replies leave from the wrong address

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang. Plain use:** a wildcard bind, with AF_XDP on a second card that has its own rule for routes. **5205a21d plays.**

- **Promise.** `docs/operate/networks.md`: servers and relays "answer each player from the address that the player asked", also behind a cloud's NAT. `docs/operate/xdp.md` on replies through the kernel: "Players play, at a higher cost". That page advises one address, but only against forged frames.
- **Seen.** 0 of 8 play through a relay that is ready. Its replies leave from the other card's address. 3 of 3. Sockets 0 of 2, and the old release 0 of 1.
  Three servers behind one-to-one NAT did the same, once: 0 of 12 played, and all were ready.
- **Cause.** The survey asks for routes from 0.0.0.0 (`net/src/xdp/survey.rs:48` and `52`), and so chooses the kernel. `net/src/frames/endpoint.rs:230` then calls `kernel.send`. That socket never heard the peer, so the kernel picks the source, though the hop has `our_ip`.
- **Elsewhere.** Every reply that takes the kernel on a wildcard bind: a VLAN, a bond's member, a next hop that is not known yet.
- **Cure.** Use `send_from(hop.our_ip)` whenever there is a hop. Survey for the interface's own addresses.

## Test

[Its script](../../testing/reproductions/paths/xdp-answers-from-elsewhere.py), which is expected to fail.
