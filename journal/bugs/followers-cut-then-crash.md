# A cut between two followers went unnoticed, and the next crash stopped their shards

Mended. A leader replaces one of two followers that cannot hear each other, and if it dies first, a server outside the replica set takes over.

## How it showed

The link between two servers of six failed. Twelve seconds later a third crashed, and the shards that it led with those two stopped until the link was back.

## Cause

A takeover needs both followers' answers, and only a member of the replica set could claim. Nobody watched the link between followers.

## Fix

Once gossip calls the leader down, one outsider may claim (`is_stand_in`), since it reaches both. Followers also [check each other](false-protected.md), so the leader replaces one.

With three servers no fix can keep play going. The two that are left cannot reach each other, and a state is shown only once two servers hold it.
The status says `unprotected` from the cut on, and play resumes by itself when the link does.

## Tests

`a_fourth_server_carries_on_when_the_followers_of_a_dead_leader_cannot_reach_each_other`, with the crash 0 to 10 s after the cut, and `the_last_two_servers_confirm_nothing_…` for three servers.

## Cost

An outsider waits the 1.2 s that gossip needs, and copies the whole shard.
