# Players with one family of IP could not play

Mended.

## How it showed

On a system without IPv6, one IPv6 relay in a token ended the game for 4 to 6 of 12 players. A server had one address, so a player with only IPv6 stayed `Joining`.

## Cause

The built-in sockets took a socket that would not open for fatal. A member had one endpoint for each worker.

## Fix

A socket that will not open loses its datagram, unless the other family fails too. A worker and a view server may have a second address, and name each other by the family that the client came by. A token has up to four endpoints of each family, in turn.

| Option | Why not |
| --- | --- |
| Both families in every route | Three more IPv6 addresses are 57 bytes, and a route must fit the 96 bytes of the Probe that asked. Every client would change |
| Knock on both families at once | Two handshakes from two addresses would race for one attempt |

So nothing changed on the wire. The cost is that a player without the token's first family loses one try, 120 to 180 ms, at its first login. The built-in sockets do not synthesise NAT64 addresses, and no NAT64 was run.

A member is gossiped in one frame while the coordinator is away. By arithmetic, that fits a datagram for about 37 workers with both families, and about 85 with one.

## Tests

`testing/end-to-end/server/addresses.rs`.
