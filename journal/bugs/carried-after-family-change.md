# `carried-after-family-change`

Mended. A player who moved from IPv4 to IPv6 could stay [carried](../../docs/internals/carrying.md).

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3. Twelve players moved to a network with only IPv6, from which they reached every server. 15 s later, followers still carried 300 to 400 packets a second.

## Cause

A route's version is the same for both families, and a client took only a higher one. So it went on trying its leader's IPv4 address.

## Fix

The Welcome that brings a carrier has the route in that carrier's family. The client keeps it, and takes it up once it answers a challenge from that family. A Welcome alone changes nothing, since the old way may yet come back.

## Elsewhere

The followers' addresses change with the leader's. A move from IPv6 to IPv4 goes the same way.

## Tests

`a_player_who_moves_to_a_network_with_only_ipv6_soon_goes_straight_to_its_leader`, in the node's `other_ways`.

## Cost

None.
