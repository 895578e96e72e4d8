# `carried-after-family-change`

Open. A player who moves from IPv4 to IPv6 can stay [carried](../../docs/carrying.md).

A tester, a model, found it with real processes. It takes plain use, a phone that goes from a network with IPv4 to one with only IPv6.

## How it shows

Every server has both families, and the players reach all of them. Twelve players move from IPv4 to IPv6. They play on after about 0.6 s, but some do so through a follower. 15 to 20 s later, followers still carry 300 to 400 packets a second. Players who log in by IPv6 are not carried, nor are those who move to another IPv4 port.

Such players load the link between servers, and count towards `cut_off_from_players`. They also make `surefoot_carried_total` rise, which the manual takes for a cut in the network.

Runs that showed it: 3 of 3, and 0 of 3 in the control.

## The promise

"A carried client tries the direct path four times a second. ... Each returns as soon as that works" (`docs/carrying.md`). A server "names others by the family that the player came by" (`docs/networks.md`).

## Cause

A route's version is the same for both families. `Connection::route_heard` in `crates/client/src/connection.rs` ignores a route whose version is not higher, and `Rejoin::handle` in `rejoin.rs` takes only the carrier from its Welcome. So the client goes on trying the leader's IPv4 address, until the shard's version rises.

## Elsewhere

Its followers' addresses are of the old family too, so it must search its token's endpoints again if its carrier dies.

## Proposed cure

Take a route of the same version if it is of the family by which the client now hears its states.

## Test

[Its script](../../testing/reproductions/paths/carried-after-family-change.py) is expected to fail. It shows only in some runs.
