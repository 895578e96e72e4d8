# `outrun-behind-a-cut`: a stranger keeps the replies of a player who is cut off from its leader

Partly mended. It takes a cut between a player and its leader, and a stranger who sees that player's packets and outruns them. The stranger reads and changes nothing.
It now also takes a NAT behind which the player's address at the followers looks no more like its own than the stranger's does.

## How it showed

In the node's test cluster, the player waited for all 12 s of the attack, and the stranger got its sealed states. There were two cases.

- The player's way up is cut. The stranger takes its packets to the leader, and passes the challenge back.
- A NAT shows the followers another address of the player than the leader knows. The stranger outruns its probes, and passes the invitations back.

## Cause

Only an original from the session's own address gave a copy away. In the first case none reaches the leader, so the stranger's address becomes the session's own. In the second the player's never was, at the followers.
So they dropped its probes as replays, and it was not [invited](../decisions/carrying.md#two-more-holes). The stranger then outran each new login too, which is [mended by itself](outrun-later-login.md).

## Fix

The servers see the same packets as when a player has really moved and someone replays them from elsewhere. Only the client knows where it has heard states, so it [asks for that address](../../docs/protocol/protocol.md#asking-for-an-address), in a sealed field.
A follower keeps a number and a timer for the address that is asked for, and for its host, so no number of the stranger's addresses can crowd it out. The client prefers that invitation, and the leader takes the answer whatever else it is watching.

| First attempt | What happened |
| --- | --- |
| The client counts its states for the last challenge that it has answered | The stranger's refused challenges pushed out the address of a player who had moved. The leader now tells of each move |
| Every answer asks for an address | A stranger on the player's host took the replies back after each rescue. Only a client that hears nothing asks |
| A challenge counts once | A copy with a forged source used it up. The same one counts for 400 ms |
| Beside the login's address, the client keeps the one with the most states | A player who had moved twice lost its last. It keeps that too |

## Tests

All in the node's `outrunning` failed before, but for the one with replays of an invitation, which guards the fix. They vary the cut, the lead, the stranger's host and ports, and what it replays, forges and hands on.

## What is left

- A NAT may show the followers another host than the leader, or another port while the stranger is on that same host. Nothing that the client knows then tells the two apart, and it waits until the cut or the attack ends.
  `known_issues::a_stranger_cannot_keep_the_replies_of_a_player_whom_the_followers_see_at_another_host` is expected to fail. [No search can end this](#why-trying-each-address-is-no-cure), and [one was tried](#the-search-that-was-tried).
- By reading: a player who has moved since its login forgets its address if the stranger hands states on at two or three addresses of its own first. Those look just like true moves, and a longer memory takes only more addresses.
  While a stranger hands on a state in every 120 ms, the client does not search. It has no pause then either, and searches once that ends.
- By reading: the client still judges a challenge by 24 bits of its tag. Behind a cut, its answers show a stranger which addresses match those, at some dozens of tries a second.
- Clients of version 4 ask for nothing.

## Why trying each address is no cure

A client could try each invitation in turn, and keep the one by which states come. But a follower gets the same bytes from the player and from each of the stranger's addresses, and the stranger chooses the order.
Each invitation is sealed by the leader, and the stranger hands its own on with the follower's address as their source. So with *n* addresses of the stranger's, neither side can tell which of *n* + 1 to try first.
A try takes a round trip and a wait for states, and the stranger can hand on states for as long as it takes to be believed. A few dozen addresses outlast 2 s, and it can take new ones as the old are ruled out.

A search would stop only a stranger with few hosts. It would also have to let an address that the client has never named take the replies against the originals, which [the attack](#the-attack) showed to be a hole without any cut.

What can tell the two apart is knowledge from before the attack. A client could repeat its Join by way of each follower while all is well, and keep the tags of those Welcomes. That has not been tried.
It would triple the handshakes of every login, and would not help against a stranger who is there from the start, or after the followers or the NAT's choice have changed.
It would not pass the open test either, whose NAT shows the followers its other host only from the first packet of the attack. Nobody can have learnt that address before.

Sending the states to every address that delivers a packet is no cure, for the same reason. The stranger answers each of its own challenges by way of the client, and has more addresses than any limit allows.

### The search that was tried

A model built it, in the commit "Try a search among the addresses at which followers see a client", and the next one takes it back.
A follower told each sender of a Probe its own tag, in a new kind of packet: eight addresses in 200 ms, and two of one host. After each lap of its proven addresses, the client asked for one of those, host by host.

| The stranger has | The longest pause, over 24 or 48 variants of cut, lead, ports and replays |
| --- | --- |
| One host | 0.8 to 6.2 s. The open test passed |
| Two hosts | 2.1 to 7.4 s |
| Three hosts | 3.1 s to all 12 s |
| Five or twenty hosts | All 12 s |
| Ports on the player's own host | 0.3 s to all 12 s |

It also harmed players who are defended today. With no cut, a gap of 0.9 s in the replies made a pause of 0.91 s without the search, and of up to 2.09 s with it, because the client asked for the stranger's address.

No better search exists within X3, which allows a session 133 replies and notices a second. The servers cannot tell a stranger with *n* addresses from a player who floods from them, so that limit holds here too.
In T3's 2 s they can send to 266 addresses at most, and all *n* + 1 look alike to them. The player's own is among those with a chance of at most 266 in *n* + 1, and one IPv6 subnet has all the addresses that it takes.

## Cost

The client protocol has one more field in a Welcome and in an Input, and one more Notice. A path proof's MAC has 40 bits in place of 64. A follower opens duplicates among a session's last 128 packets.
Once it has heard all four kinds of sender, it answers each 12 times a second. A player that is not at its login's address goes back from a follower only once in 5 s.

## The attack

It found two ways to keep a player's replies **with no cut**, after one gap of 300 ms in them. In the node's test cluster, each kept them for as long as it went on. The fix itself had opened the first.

| Hole | Mend | Test in the node's `strangers`, which failed before |
| --- | --- | --- |
| A follower answers an old Probe only at the host or the address that it asks for. Each part of a tag had 12 bits, so four recorded Probes, replayed from some thousands of hosts and then ports, found two addresses with the player's own tag. Those could take the replies whatever the originals said | Each part has 31 bits. A challenge still has 12 of each, which only the client reads | `a_stranger_cannot_search_for_an_address_that_passes_for_a_players` |
| Behind a NAT that shows the followers another address, the stranger's invitation led the client to a follower, so no more originals reached the leader. The leader dropped its Probes as replays | The leader too answers a Probe from the very address that it asks for, and takes the replies back there. For 2 s the host alone then does not count | `no_nat_lets_a_stranger_keep_the_replies_without_a_cut` |

A tag now takes 4 bytes more on the wire, and a session 16 more at its leader. While followers hear a session's Probes, the leader opens duplicates among its last 128 packets.
The attack also found the first case [below](#a-player-who-can-reach-no-replica).

A second attack found the other two, by fresh routes and by forged sources. The way back to the leader held, with and without a NAT: under cuts that hop between the replicas, and with its challenges handed on across a cut, no pause reached 0.7 s.

## A player who can reach no replica

| A stranger could | Since | Test in the node's `strangers`, which failed before |
| --- | --- | --- |
| Keep it out with copies of its Joins, however late | The client used the stranger's cookie, and that Welcome named no carrier | `copies_of_its_joins_do_not_keep_out_a_player_who_can_reach_no_replica` |
| Hold it up for 4.6 s, by handing on a fresh route twice a second | That is a sign of life, so the login began only after 4 s | `fresh_routes_that_are_handed_on_do_not_hold_up_a_player_who_can_hear_no_replica` |
| Hold it up for 2.9 s, with copies of a carrier's answers in the leader's name | The login waited for that leader again | `copies_of_a_carriers_answers_do_not_turn_a_login_back_to_the_leader` |

One change mends all three: a silent connection [looks for a carrier by itself](no-replica-in-reach.md#one-lost-packet). It does so whatever routes come, and after a stranger's Welcome too. It tells whom it has asked by an answer's sealed echo, and not by its source.
`no_late_copies_of_its_joins_keep_out_a_player_who_can_reach_no_replica` varies the copies' lag, the forged source and what is handed back.
