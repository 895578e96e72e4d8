# `xdp-keeps-dead-link`

Mended. With AF_XDP, replies still go into a failed link after the routes have moved.

A tester, a model, found it with real processes. It takes one ordinary fault, a failed link on a host with AF_XDP that has another.

## How it showed

A relay's address is routed over either of two links, and one has AF_XDP. That link fails, and the routes move to the other at once. The players' packets now reach the ordinary socket, but the replies still go into the dead link. All 8 players were silent for the 25 s that we waited, with fresh tokens on offer. Newcomers played through the same relay, and `/readyz` and `/healthz` gave 200. Without AF_XDP, nobody paused for over 2 s.

With `--replug`, a single interface is removed and made anew, as when a driver is reloaded. The result is the same, and newcomers are then served through the kernel, although "nothing falls back to a slower mode unasked".

Runs that showed it: 4 of 4, and 0 of 3 in the control. With `--replug`, 1 of 1, and 0 of 1.

## The promise

With AF_XDP "the protocol is the same, and clients cannot tell" (`docs/operate/xdp.md`). That page says that a reply goes to where "the peer's last datagram came from". T3 allows a pause of 2 s.

## Cause, as the code was

`XdpEndpoint::receive` in `crates/net/src/xdp/endpoint.rs` learns a hop from each direct frame, but does not forget it when that peer is heard on the kernel's socket. `Hops` forgets only after 50,000 other peers or more. `Outlet::send` in `sys/xsk.rs` sees that the interface is down or gone, and tells nobody.

## Fix

A peer's hop is forgotten when the kernel's socket hears that peer, so the kernel routes the replies. The next direct frame teaches the hop again.

## Elsewhere

Servers use the same endpoint. An interface that is made anew is not attached again until the process restarts. Its players are served through the kernel meanwhile, which the counters show.

## Test and cost

`a_peer_that_comes_by_another_link_is_not_answered_on_the_failed_one`, in `crates/net/tests/xdp.rs`. With AF_XDP, a datagram that comes through the kernel takes two more look-ups. Direct frames take none.
