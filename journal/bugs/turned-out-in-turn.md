# `turned-out-in-turn`: brief trouble at the players' end leaves one server with every shard

Mended. Each time that most players heard nothing for 0.3 s, one more healthy server could step aside for 30 s.

## How it showed

[The check of the promises](../../reports/promises/03-2687332.md) ran `lossy-server` on cores that were fully busy, so that its clients were often kept from running for 50 to 140 ms.
The lossy server of five stepped aside, as it should. Within 12 s, three of the other four called themselves `cut_off_from_players`, though nothing was cut, and the last led all 48 shards.
From 3 s into the fault, 3% of the inputs took over 100 ms, which breaks T3. With cores to spare, the schedule held.

## Cause

`Ejection::weigh_complaints` upholds complaints that have lasted for 250 ms. If several servers hear them at once, the one with the lowest ID stays aside all the same, for `FIRST_EJECTION`.
The next such moment takes the next server. `is_needed` brings them back only when the last has nowhere to go, or is refusing players.

The test shows this mechanism. That the clients' stalls caused the complaints in the real runs is inferred from their times.

## Fix

A complaint counted for 200 ms after its last probe, so a silence of under 0.2 s was enough, and the server stepped aside when its players were playing again.
Most of those who complain must now have gone on for the whole 250 ms, or be playing through a follower.

That alone would only move the threshold. So workers also gossip whether most of their players complain. If that holds of most other servers' workers, the trouble is the players': nobody steps aside, and one that just has comes back.
Players who are carried show that their own link works, and still move their shards.

A first attempt waited 850 ms for that gossip before any server stepped aside. Clients that cannot be carried then paused for up to 2.4 s at a real cut, so it was undone.

## Tests

The node's `lasting_faults::brief_complaints_of_many_players_do_not_leave_one_server_with_every_shard`, and `the_trouble_is_the_players_only_if_many_complain_of_most_other_servers` in `ejection.rs`.

## The attack

A reader who wrote none of it made ten players lose 130 to 300 ms of packets, every 0.4 to 3 s: from their leader, from every server, or to their leader. Only 300 ms of silence from all in every 400 turned the leader out.
Nor did a server step aside in 180 runs in which the servers themselves were stopped at random, for up to 0.45 s.

One real server still did, on cores that were 97% busy. The record shows that its players got no state for 0.42 s, and then those of that whole time at once. It stepped aside 55 ms later, when they had complained for 0.3 s.
The other servers' players were held up at the same time, but got a few states in between, so they had probably not complained enough to count. No server was suspected, which suggests that the packets waited at the clients' end. The logs do not prove that.
To that server it looked just like a cut. Only one stepped aside, and its shards moved within 0.1 s.

Behind a policer, shards [moved again and again](shortage-without-queue.md).

## Cost

One more byte in each rumour. At a real cut, a client that cannot be carried waits about 50 ms longer: a median of 598 ms against 551, over 1,000 seeds.

## What is left

If only one server has players, nothing tells their own outage from a cut, and it steps aside.
