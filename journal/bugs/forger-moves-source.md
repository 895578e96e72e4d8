# `forger-moves-source`

Mended. Someone who forged a player's address and port, towards another address of a wildcard socket, had that player's replies leave from there. The player's NAT then dropped them.

## How it showed

A reviewer, a model, found it by reading. [`second-address`](second-address.md) had opened it. With real processes, one byte of junk from each player's address drew states and views to the other address.

## Cause

`Sources` and AF_XDP's `Hops` took the source for a peer from its last datagram, before anything had checked that.

## Fix

No datagram changes a peer's source. One that asks another address is marked, and what it draws at once leaves from there. The source moves only when the program calls `Endpoint::answer_from`.

| Program | What moves the source |
| --- | --- |
| Server, players' port | A new bundle, a Join with a cookie for that address, or a new packet of a connection that is at that address |
| Server, peers' port | A new datagram of a peer |
| View server | A new Watch with a cookie for that address |
| Relay | Nothing, since it can open no packet. It gives the pair of addresses a connection ID of its own, which a server challenges as any new address |

| Option | Why not |
| --- | --- |
| Learn from any packet that opens | Anyone with an account can send such packets from its victim's address |
| Keep a source for as long as it is asked | A forger who came first would keep it for ever |

Someone who sees a player's packets and outruns them can still move the source, as it can [draw the replies away](../../SECURITY.md#not-defended).

## Tests

`forged_packets_to_another_address_of_a_wildcard_draw_no_state_and_no_view_there` and `players_who_turn_to_another_address_of_a_wildcard_are_answered_from_there`, in `testing/end-to-end/server/addresses.rs`.
For AF_XDP, `no_frame_changes_the_address_from_which_a_peer_is_answered`.

## Cost

One branch for each datagram, and one more MAC for each Join. A relay's names for its players have 20 bytes more. A marked datagram is copied, and handled alone. None of this was measured.
