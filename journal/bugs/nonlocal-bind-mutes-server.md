# `nonlocal-bind-mutes-server`

Mended. Behind one-to-one NAT, with `net.ipv4.ip_nonlocal_bind = 1`, no cluster forms.

A tester, a model, found it with real processes. It takes plain use behind one-to-one NAT, on hosts with `net.ipv4.ip_nonlocal_bind = 1`. That setting is usual where keepalived or HAProxy runs.

## How it showed

Three servers bind `0.0.0.0` for players and peers, and advertise their public addresses. No cluster forms. Each says that it is `CutOffFromPeers`, which points at the network, and counts about 140 failed sends in 15 s. The log gives no reason for them. With the setting at 0, the cluster forms and players play.

Runs that showed it: 3 of 3, and 0 of 3 in the control.

## The promise

"Bind `0.0.0.0` or `[::]`, and advertise the public address. ... That holds for a floating IP, and for a cloud's one-to-one NAT, where the advertised address is not the host's own" (`docs/operate/networks.md`).

## Cause, as the code was

`Sources::new` in `crates/net/src/sources.rs` decides that an advertised address is the host's own if a socket can be bound to it. With that setting, any address can. The NAT's address then becomes the source for every peer that has not spoken first, and the kernel refuses to send from it. So no server can speak first.

## Fix

`is_own` asks the kernel's routes, by connecting a socket to the address. That sends nothing. A list of the interfaces' addresses would have missed those that only a local route gives the host.

## Elsewhere

Every wildcard port shares this code. A floating address that comes later becomes the usual source with the first datagram that arrives for it. One that leaves stays the source, but answers would no longer come to this host either.

## Test and cost

`an_advertised_address_is_a_source_only_once_it_is_the_hosts_own`, in `crates/net/src/sources.rs`, for both families. Behind a NAT, each datagram takes one more comparison.
