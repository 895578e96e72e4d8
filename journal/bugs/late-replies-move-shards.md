# `late-replies-move-shards`: healthy servers stepped aside, one after another

Mended. Complaints that follow a leader's own stall are no evidence that players cannot reach it.

## How it showed

While we tested [a slow copy](slow-copy.md), the links between servers lost a tenth of their packets. Two servers of three called themselves `cut_off_from_players` within 6 s, though every player reached them. Each move began the copy again, and the shard was still unprotected after 10 s.

## Cause

A lost entry holds a reply up for a round trip or two. After 120 ms of silence a client probes the followers, who tell the leader that it cannot be reached.

## Fix

If a shard's commit has stood still for 80 ms, its complaints count for nothing during the next half second (`CommitPoint::has_just_stalled`).

## Tests

`a_shard_of_half_a_megabyte_is_copied_over_a_lossy_link_within_ten_seconds` now also asserts that no server steps aside. Without the fix, it fails.

## The attack

A reader who wrote none of it found the same fault after a change of leader. Players with a round trip of 200 ms go on probing until the new leader's first answer reaches them, and that turned the healthy heir out.
At 400 ms, one gap moved a shard six times in six seconds. Complaints now also count for nothing in a leader's first second. `players_who_are_far_away_turn_no_server_out_after_a_failover` fails without that.

## Cost

A server whose peers' links are lossy, and which players cannot reach either, keeps its shards for longer. Followers [carry its players' packets](../decisions/carrying.md) meanwhile.
An older client, which no follower carries, waits up to a second longer if it is cut off just after a change of leader.
