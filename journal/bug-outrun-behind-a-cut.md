# `outrun-behind-a-cut`: a stranger keeps the replies of a player who is cut off from its leader

Open. It takes a cut between a player and its leader, and a stranger who sees that player's packets and outruns them. The stranger reads and changes nothing.

## How it showed

In the node's test cluster, the player waited for all 12 s of the attack, and the stranger got its sealed states. There are two cases.

- The player's way up is cut. The stranger takes its packets to the leader, and passes the challenge back.
- A NAT shows the followers another address of the player than the leader knows. The stranger outruns its probes, and passes the invitations back. Without that last step, the player is mostly back after 1.6 to 2.3 s, by a new login.

## Cause

Only an original from the session's own address gives a copy away. In the first case none reaches the leader, so the stranger's address becomes the session's own. In the second the player's never was, at the followers.
So they drop its probes as replays, and it is not [invited](carrying.md#two-more-holes). The stranger then outruns each new login too.

## Attempts

None was built. The leader sees the same packets as when a player has really moved and someone replays them from elsewhere, so to believe the later copy would give the replies to any stranger who is slow.
A client that hears no states could ask for its other address in a sealed field. That changes the protocol.

## Tests

The node's `known_issues::a_stranger_cannot_keep_the_replies_of_a_player_who_is_cut_off_from_its_leader` shows the first case, and is expected to fail.
