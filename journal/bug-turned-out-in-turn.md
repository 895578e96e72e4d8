# `turned-out-in-turn`: brief trouble at the players' end leaves one server with every shard

Open. Each time that most players hear nothing for 0.3 s, one more healthy server can step aside for 30 s.

## How it showed

[The check of the promises](../reports/promises.md) ran `lossy-server` on cores that were fully busy, so that its clients were often kept from running for 50 to 140 ms.
The lossy server of five stepped aside, as it should. Within 12 s, three of the other four called themselves `cut_off_from_players`, though nothing was cut, and the last led all 48 shards.
From 3 s into the fault, 3% of the inputs took over 100 ms, which breaks T3. With cores to spare, the schedule held.

## Cause

`Ejection::weigh_complaints` upholds complaints that have lasted for 250 ms. If several servers hear them at once, the one with the lowest ID stays aside all the same, for `FIRST_EJECTION`.
The next such moment takes the next server. `is_needed` brings them back only when the last has nowhere to go, or is refusing players.

The test shows this mechanism. That the clients' stalls caused the complaints in the real runs is inferred from their times.

## Fix

None has been made yet. Now that [followers carry packets](carrying.md), a server could ask for longer complaints, or step aside only if its players do answer through a follower, which shows that the trouble is not theirs.
Longer complaints alone would only move the threshold. The second way needs the leader to know which clients can be carried, since an older one never answers through a follower.

## Tests

`brief_complaints_of_many_players_do_not_leave_one_server_with_every_shard`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
