# `carried-replies`: carried players can fill the leader's link to a follower

Mended. Only the packets on their way to the leader had a limit in bytes. The replies share a link with the log too, and a cheat can have whole states for the asking.

## How it showed

It was found by reading. In the node's test cluster, 250 carried players who got whole states of only 70 bytes were sent 2.2 MB a second. With the largest state, that is over 120 KB a second for each account.

## Fix

As [on the way up](../decisions/carrying.md#two-more-holes), each session has a share that nobody can take: 48 bytes for each tick, which no login renews. Beyond their shares, all of a leader's sessions get 0.5 MB a second.
A reply that finds no room is not sent, and is counted as `carried_too_much`. The next one covers its ticks.

## Tests

The node's `carrying::carried_replies_keep_to_their_shares_and_starve_nobody` failed before.

## Cost

While the common limit is used up, a carried player whose replies are larger than its share gets fewer of them: four a second, if each is a whole state of the largest size. A session is 8 bytes larger at its leader.

## The attack

With real processes, players with whole states of the largest size were carried while servers failed, and every promise held. By reading, a reply that finds no room never leaves, so its nonce may be used again.
Welcomes and notices are outside this limit, and have those on logins and notices. Nothing was found.
