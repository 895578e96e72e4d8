# `two-old-disks`: old copies of disks were believed together

Partly mended. Disks that go back by less than about a second are still believed, unless clients are waiting.

## How it showed

With `node.saved = "disk"`, three servers crashed and came back on copies of their disks from seconds before. Every player was rolled back, untold, and the old states overwrote later rows in the store.
Two old disks did the same, with a third that had died meanwhile.

## Cause

`RecoveryQuorum::covers` took the disks of a leader and its followers for proof, and compared only their epoch.

## Fix

The player store keeps each shard's floor. A request's serial is now at least 4,096 times the committed length of the log, so the serial of the last write says how far the log had got.
With `saved = "disk"`, a shard that has players in memory writes every second, even if it has no row to write.

A takeover whose proof rests on the word of disks first asks whether the store has a serial beyond the best of them (`node/src/replica/floor.rs`). It asks with a probe whose `after` is that serial, so the store's contract and schema are as they were.
If the store has one, the shard stalls, and the log says why. The question is part of the pre-vote, so such a shard is not claimed over and over.
Each server also writes its shards' floors to the coordinator every second, in case the store is away or goes back as well. The store's floor covers exactly the rows that an old replica could overwrite.

**The last second is known only to the clients.** One that hears nothing probes every replica, and names the last tick that it was confirmed. A replica says in its answer to a pre-vote or a fence whether most of them, and at least two, are ahead of it (`node/src/replica/witnesses.rs`).
A takeover by disks listens for 0.4 s, and the shard stalls if even the best disk is contradicted. One client is not enough, since it can name any tick.

A client that is alone or late notices by itself: its next state counts fillers in ticks where it was confirmed inputs. It reports `ProgressLost`.

## Tests

In the node's `disks`: `old_copies_of_every_disk_stall_the_shard_until_the_loss_is_accepted`, `two_old_disks_and_that_of_a_follower_which_died_meanwhile_stall_the_shard`,
`a_shard_that_old_disks_have_stalled_loses_nothing_once_the_latest_are_back` and `disks_that_were_not_sealed_are_proof_only_once_the_store_has_answered`.
For the last second: `disks_that_go_back_by_less_than_a_second_roll_nobody_back`, `a_client_that_is_too_late_or_alone_to_stall_old_disks_tells_its_player_of_the_loss` and `one_old_disk_that_the_players_contradict_stalls_nothing`.

The simulator's check for false alarms leaves these probes out, since `Behind` is their good answer.

## Cost

With `saved = "disk"`, one more update of a row in the store each second, for each shard with players, and one more write to the coordinator for each server, which every server and relay is sent. After a crash of a shard's leader and a follower, play resumes only once the store answers, and 0.4 s later than before.
Two cheats who are most of a shard's waiting clients can then stall it until an operator accepts a loss, which loses nothing: [`false-witnesses`](bug-false-witnesses.md).

## What is left

If fewer than two clients contradict the disks, the shard goes on from the copies, and uses their ticks again. Commands of that second are lost, and so are the moves of players who never come back, with nobody told.

**No takeover can tell.** Take two histories. In one the power fails at the moment of the copy, and the shard must resume. In the other it fails half a second later, and the copies are put back.
The disks, the store and the coordinator hold the same bytes in both, since no floor was written in between. Every server that knew more has lost its memory.
What differs is only what the clients hold. If none speaks, the servers see the same in both. If one does, the first history has a cheat who sends the same packets, since a client has every key that its states were sealed with.

So only a change to every reply could close it, and neither of these was built:

| Option | Why not |
| --- | --- |
| Each reply waits for its floor | Every shard would write to the store or to etcd a hundred times a second, inside the 20 ms, and play would need one of them |
| Each state carries a MAC that only servers can make | One client would then be proof, at some bytes in every packet. It does nothing for commands, or for players who have left |

`known_issues::disks_that_go_back_by_less_than_a_second_are_noticed_without_two_witnesses` is expected to fail. The simulator cannot tell this case from a bug, so it still draws one old disk at most.

## The attack

With real processes, both of the guide's ways back worked, and `accept-loss` could be repeated. Three things broke, and are mended. Each test, in the node's `disks`, failed first.

- **All 100 players were rolled back, untold,** if the store went back with the disks, or was away from before their copy. The coordinator knew only of writes of players, and everyone was online. It now has the floor itself: `old_disks_with_a_store_of_the_same_age_are_noticed_by_the_coordinators_record`.
- **The latest disks were taken for old.** Twenty minutes without the store used up a byte's 4,096 serials, so the next write overstated the log. The log now grows first: `the_latest_disks_are_not_taken_for_old_after_a_long_outage_of_the_store`.
- **A healthy cluster's log advised `accept-loss`,** in one run of two, when a rival's first write was taken for the floor. The error now waits 2 s: `the_writes_of_a_rival_who_took_over_first_are_no_reason_to_call_the_disks_old`.

A later reader attacked the players' hearing, and broke nothing: `honest_clients_never_contradict_the_latest_disks`, and `clients_still_contradict_old_disks_after_half_a_minute_without_power`.
The two cheats under Cost can be one person with two accounts in a shard, and the replicas remember their word until they restart.
