# `relay-keeps-first-family`

Open. A relay whose first `--servers` address is IPv4 cannot reach servers that advertise IPv6.

A tester, a model, found it with real processes. It takes plain use, with servers that advertise IPv6 on hosts that have both families.

## How it shows

`--servers` has each server's IPv4 and IPv6 address, as a name with both records would give. If an IPv4 address comes first, none of 8 players gets in. `/readyz` comes and goes: it passed in 0 to 20 of 30 tries. The same list in the reverse order works. With names, the resolver chooses the order.

Runs that showed it: 4 of 4, and 0 of 3 in the control.

## The promise

Relays "reach the servers at `players.advertise`" (`docs/networks.md`). `--servers` has "the players' ports of a few servers", and "the rest of the cluster is learned" (`docs/relays.md`).

## Cause

`RelayIo::open` in `crates/relay/src/relay_io.rs` opens a socket of the first seed's family. An IPv4 socket learns the map, and can send to nobody in it.

## Elsewhere

`follow_names` replaces the seeds but not the socket, so a running relay cannot follow servers from IPv4 to IPv6. `Routes::is_current` counts an answer from a seed as readiness, whether or not any leader is within reach.

## Proposed cure

Bind `[::]`, which takes both families, and use IPv4 only on a system without IPv6.

## Test

[Its script](../../testing/reproductions/paths/relay-keeps-first-family.py) is expected to fail.
