# `relay-keeps-first-family`

Mended. A relay whose first `--servers` address is IPv4 cannot reach servers that advertise IPv6.

A tester, a model, found it with real processes. It takes plain use, with servers that advertise IPv6 on hosts that have both families.

## How it showed

`--servers` has each server's IPv4 and IPv6 address, as a name with both records would give. If an IPv4 address comes first, none of 8 players gets in. `/readyz` comes and goes: it passed in 0 to 20 of 30 tries. The same list in the reverse order works. With names, the resolver chooses the order.

Runs that showed it: 4 of 4, and 0 of 3 in the control.

## The promise

Relays "reach the servers at `players.advertise`" (`docs/operate/networks.md`). `--servers` has "the players' ports of a few servers", and "the rest of the cluster is learned" (`docs/operate/relays.md`).

## Cause, as the code was

`RelayIo::open` in `crates/relay/src/relay_io.rs` opens a socket of the first seed's family. An IPv4 socket learns the map, and can send to nobody in it.

## Fix

The socket is bound to `[::]`, which takes both families, and to `0.0.0.0` only if the kernel refuses that.

## Elsewhere

A running relay can now follow its servers from one family to the other. `Routes::is_current` is as it was: a relay that has the map is ready, though a firewall may keep it from the leaders.

## Test and cost

`a_relay_reaches_servers_of_both_families_whatever_its_first_seed_is`, in `crates/relay/tests/relay/routing.rs`. IPv4 bundles now pass through an IPv6 socket, whose cost was not measured.
