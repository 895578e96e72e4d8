# `nonlocal-bind-mutes-server`

Open. Behind one-to-one NAT, with `net.ipv4.ip_nonlocal_bind = 1`, no cluster forms.

A tester, a model, found it with real processes. It takes plain use behind one-to-one NAT, on hosts with `net.ipv4.ip_nonlocal_bind = 1`. That setting is usual where keepalived or HAProxy runs.

## How it shows

Three servers bind `0.0.0.0` for players and peers, and advertise their public addresses. No cluster forms. Each says that it is `CutOffFromPeers`, which points at the network, and counts about 140 failed sends in 15 s. The log gives no reason for them. With the setting at 0, the cluster forms and players play.

Runs that showed it: 3 of 3, and 0 of 3 in the control.

## The promise

"Bind `0.0.0.0` or `[::]`, and advertise the public address. ... That holds for a floating IP, and for a cloud's one-to-one NAT, where the advertised address is not the host's own" (`docs/networks.md`).

## Cause

`Sources::new` in `crates/net/src/sources.rs` decides that an advertised address is the host's own if a socket can be bound to it. With that setting, any address can. The NAT's address then becomes the source for every peer that has not spoken first, and the kernel refuses to send from it. So no server can speak first.

## Elsewhere

If only the players' port is set up so, a new leader cannot speak first to its players. The test is also made only once, so a floating address that comes or goes later is misjudged. Neither was run.

## Proposed cure

Ask for the host's addresses, and do not try a bind. When the kernel refuses the usual source, send without one, and log that once.

## Test

[Its script](../../testing/reproductions/paths/nonlocal-bind-mutes-server.py) is expected to fail.
