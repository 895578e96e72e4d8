# `relayed-ipv6-sees-nobody`

Mended. A player with only IPv6 who played through a relay saw nobody for its whole session, if no view server in its ticket ran.

A tester, a model, found it with real processes, in 4 runs of 4. It was what the directory left of [`ticket-without-views`](ticket-without-views.md).

## How it showed

Four C clients with only IPv6 got their tickets while the only view server was down. 16 s after its return they played and were seen, but saw nobody, against V4 and F4.

## Cause

The owner named a view server by the family of the address that it saw. For a relayed player that is the relay's.

## Fix

A relayed player's directory has both of the view server's addresses, and the client takes the one of the family by which it reaches its relay. To take turns between the families would have doubled the wait.

## Elsewhere

A directory that named no view server made the client forget the last one. It now keeps that.

## Test

`a_relayed_player_is_told_of_a_view_server_by_its_own_family_of_ip`, in the node's `detours`, failed before.

## Cost

Up to 19 bytes in 4 s for each relayed player, where view servers have both families.
