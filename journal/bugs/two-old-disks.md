# `two-old-disks`: old copies of disks were believed together

Mended: [an unsealed disk is never proof](../decisions/one-rule.md), so every such takeover stalls. `disks::disks_that_go_back_by_less_than_a_second_stall_the_shard_though_no_client_comes_back` is the test that used to fail.
The rest of this page describes floors, proofs and witnesses, which that rule replaced, and our wrong belief that no fix was left.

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

**The last second is known only to the clients,** so each state carries a *proof*: how far the log was committed, with a MAC of that, the epoch, the era, the shard and the cluster.
A client that hears nothing probes every replica, and returns its newest proof. A replica passes the furthest on in its answer to a pre-vote or a fence (`node/src/replica/witnesses.rs`).
A takeover by disks listens for 0.4 s, and the shard stalls if one proof is beyond the best disk. [`false-witnesses`](false-witnesses.md) has what cheats can try, and what is done for older clients.

A proof names a place in the log, and not a session's tick, and travels outside the seal. So it counts even if the disks are older than the login, and so lack the session and its key.

**A change, a read, a feed or a view waits for the floor** (`node/src/serve/floor_wait.rs`). No client holds a proof of a command, a kick, a deletion or an import that only the API has confirmed, nor of fillers that only it has shown.
So that answer waits until the coordinator has the floor, since the store may go back with the disks. The store stands in while the coordinator is away or takes over 0.5 s. Our first version had only the store, and the simulator's seed 45 brought a deleted player back during an outage.
A new era fails the reads that still wait. Seed 3138 had answered three in an era that their player's client had left, which the checker could not judge.

**While the coordinator is away, the other servers remember the floor.** Otherwise only the replicas would, if the store is away too or goes back with them, and the whole outage could be lost.
A leader sends it to every other server four times a second (`node/src/worker/player_store.rs`). An answer that goes without the coordinator's record waits until its floor is committed and has been sent, also if the store stands in.
A server that has heard a floor has it recorded once it reaches the coordinator. The replicas may be back sooner, so it also tells them ten times a second while the shard's leader is down.
It saves what it has heard to a file, as it does [writes](unrecorded-write.md#fix), and has that recorded before it next joins (`server/src/serve/heard.rs`).
Such a floor is the one that the coordinator would have been given, and is used only where that is. So it can only stall disks that lack something committed, and counts for nothing in a later era.

**A witness who comes after the takeover** cannot undo it, since the new history has been confirmed too. The first entry of its epoch says which part of the log it skipped, and snapshots keep that until the era ends. A proof in that part has any replica log an error and propose a new era.
Every player of the shard is then told, also those who have left. A client also notices by itself, if its next state counts fillers in ticks where it was confirmed inputs.

## Tests

In the node's `disks`: `old_copies_of_every_disk_stall_the_shard_until_the_loss_is_accepted`, `two_old_disks_and_that_of_a_follower_which_died_meanwhile_stall_the_shard`,
`a_shard_that_old_disks_have_stalled_loses_nothing_once_the_latest_are_back` and `disks_that_were_not_sealed_are_proof_only_once_the_store_has_answered`.
For the last second: `disks_that_go_back_by_less_than_a_second_roll_nobody_back`, `a_client_that_is_too_late_or_alone_to_stall_old_disks_tells_its_player_of_the_loss` and `one_old_disk_that_the_players_contradict_stalls_nothing`.

In the node's `witnesses`, for proofs: `disks_that_go_back_by_less_than_a_second_are_noticed_without_two_witnesses`, which was expected to fail, `a_player_whose_login_the_old_disks_lack_stalls_them` and `a_witness_who_reaches_only_the_oldest_disk_stalls_the_others_too`.
For the rest: `old_disks_that_lack_a_confirmed_change_stall_the_shard_without_any_witness`, the same with the store away, and `a_witness_who_comes_after_the_takeover_has_every_player_told_of_the_loss`.
For reads: `old_disks_that_lack_what_the_api_has_shown_…` and `…_has_said_stall_the_shard_though_the_store_went_back_too`. For frames: `old_disks_that_lack_what_a_view_or_a_feed_has_shown_stall_the_shard`. For late witnesses: `…_although_it_reaches_only_a_follower` and `…_although_the_servers_have_restarted_since`. Each failed first.
The test of a client that is too late or alone now has clients of version 4, since a newer one stalls the shard alone. Its assertions are as they were.

For an outage of the coordinator, the node's `told_floors` has eight tests. Seven failed first, and the other shows that the latest disks are not stalled.
With real processes, `a_floor_from_an_outage_of_the_coordinator_is_recorded_though_every_server_has_crashed` checks the file.
The simulator keeps that file too. No seed failed of 2,000 with crashes, needless losses and outages of both the coordinator and the store, about half of them saving to disk, nor of 500 blackouts, nor of 600 with `old-disks` and those outages.

The simulator's fault `old-disks` puts two or all disks back. Without proofs at the takeover, 15 of its first 20 seeds failed.
Of seeds 0 to 2,999, six failed before reads waited for the floor, four of them on a read. None does since, though the checker watches the workers, and so can see what no client had.
That is [what is left](#what-is-left), so seeds draw this fault only on request, and otherwise one old disk at most.

The simulator's check for false alarms leaves these probes out, since `Behind` is their good answer.

## Cost

With `saved = "disk"`, one more update of a row in the store each second, for each shard with players, and one more write to the coordinator for each server, which every server and relay is sent. After a crash of a shard's leader and a follower, play resumes only once the store answers, and 0.4 s later than before.

Proofs need client protocol 5 and peer protocol 14, and a connection's record in the log has a flag. Only clusters that save to disk pay:

| | `"memory"`, before | After | `"disk"`, without proofs | With |
| --- | --- | --- | --- | --- |
| Servers' instructions an input | 8,678 | 8,698 | 8,788 | 9,387 |
| The generator's | 13,123 | 13,162 | 13,161 | 13,299 |
| More bytes in a State | | 0 | | 8, and the log's length as a varint: 12 up to 256 MB, 13 up to 32 GB |
| More bytes in a Probe | | 0 | | 24 |

The instructions are from one run each of `input_cost` under callgrind, in the profile `dev`, so they are higher than those of `cargo xtask cost`.

With `saved = "disk"`, the API answers a change or a read after one more write to the store and one to the coordinator, and two rounds of timers, which are 20 ms. Answers that come together share them.
A server's writes to the coordinator are 10 ms apart for each member, and 200 ms at most, so an answer may wait for as long.
The log has a new kind of entry, and a snapshot a new list: peer protocol 15.

Telling floors to the other servers needs peer protocol 16, and costs nothing with `"memory"`. With `"disk"`, while the coordinator is away, each worker that leads sends every other server its floors 4 to 20 times a second, at about 10 bytes a shard.
An answer or a frame then waits up to 50 ms longer, and each server syncs one more small file up to four times a second. If only a leader lacks the coordinator, the other servers write its floors there, no faster than they may write their own. None of this was measured.

A view or a feed gets one frame for each of its server's records, so as few as five a second, and keeps the API's answers waiting for the whole gap. A frame waits 450 ms for a shard, not 250.
While the coordinator is away, each frame makes each shard write to the store. If both go silent together, frames lack players until that is known, which takes about 4 s.
These are one run each of `views` on a busy machine, with 400 players, four servers and etcd. No position was wrong.

| A position's age when another player gets it, ms | Before: median | p99 | After: median | p99 |
| --- | --- | --- | --- | --- |
| 32 shards | 39 | 67 | 65 | 136 |
| 256 shards | 43 | 72 | 148 | 231 |

With real processes and one player, every disk was put back by three ticks or so. The shard stalled in 4 runs of 4, and `accept-loss` told the player.
`fleet-blackout` passed with `--saved disk`. `store-kill` missed T1 and T2 once on a busy machine (95.2% on time, a silence of 351 ms), which was not traced. A second run passed with 99.8%, and one of the build before proofs with 99.996%.

## What is left

If no client with a proof is waiting, the shard goes on from the copies, and uses their ticks again. The moves since the last floor are lost. Only their own clients were shown them.
Nobody is told unless a client returns its proof later, to any replica.
A client that waits but reaches no replica counts as absent. Older clients count only if they are most of those who wait, so as many cheats can outvote them.

**No takeover can tell.** Take two histories. In one the power fails at the moment of the copy, and the shard must resume. In the other it fails half a second later, and the copies are put back.
The disks, the store and the coordinator hold the same bytes in both, since no floor was written in between. Every server that knew more has lost its memory.
What differs is only what the clients hold. If none speaks, the servers see the same in both. So they must either lose the second history's moves, or stall the first:

| Option | Why not |
| --- | --- |
| Each reply waits for its floor | Every shard would write to the store or to etcd a hundred times a second, inside the 20 ms. And play is promised to go on without either |
| Wait for every client that the disks name | A player who has quit never comes, and a crash of everything is promised to resume by itself |
| Start a new era after every takeover from disks | Players would be told of a loss after each crash that lost nothing |

A change, a read or a frame is in the same position if the coordinator is away when it is answered, and the store is away too, or goes back with the disks, and no other server remembers its floor at the takeover.
That is so if each has missed the message, has ended within 250 ms of it, has gone back too, or is absent until the takeover is over. In a cluster of three, every server is a replica. The outage's moves are then lost as well. Until an answer is overdue or the coordinator is known to be away, which takes up to 4 s, no floor is sent.
We tried refusing changes while both are away. The simulator's seed 768 then broke S11: its leader had lost the coordinator for good, and a store's outage may not keep a command out.
To refuse only reads and frames would blind every player whenever both are away, although play is promised to go on without either, and would save no move.

`known_issues::disks_that_go_back_by_less_than_a_second_are_noticed_without_any_witness` is expected to fail, and so are `two_cheats_who_withhold_their_proofs_cannot_outvote_two_older_clients`
and `a_command_without_store_or_coordinator_is_missed_though_every_servers_disk_goes_back`.

## The attack

With real processes, both of the guide's ways back worked, and `accept-loss` could be repeated. Three things broke, and are mended. Each test, in the node's `disks`, failed first.

- **All 100 players were rolled back, untold,** if the store went back with the disks, or was away from before their copy. The coordinator knew only of writes of players, and everyone was online. It now has the floor itself: `old_disks_with_a_store_of_the_same_age_are_noticed_by_the_coordinators_record`.
- **The latest disks were taken for old.** Twenty minutes without the store used up a byte's 4,096 serials, so the next write overstated the log. The log now grows first: `the_latest_disks_are_not_taken_for_old_after_a_long_outage_of_the_store`.
- **A healthy cluster's log advised `accept-loss`,** in one run of two, when a rival's first write was taken for the floor. The error now waits 2 s: `the_writes_of_a_rival_who_took_over_first_are_no_reason_to_call_the_disks_old`.

A later reader attacked the players' hearing, and broke nothing: `honest_clients_never_contradict_the_latest_disks`, and `clients_still_contradict_old_disks_after_half_a_minute_without_power`.
Those attacks came before proofs.

### The attack on proofs

Three things broke, and are mended. Each test, in the node's `witnesses`, failed first.

- **Most late witnesses never ended the era.** If a client ran on while its link was down, a state of the new history usually reached it before its next probe left, and replaced its proof. That was so for 58 of 86 lengths of outage, from 1 to 7 s. The witness told its own player, and nobody else was told.
  A client now keeps its proof until it adopts a state of the later epoch. If that state contradicts the confirmed one, it probes with the old proof for 2 s, and is then told a second time, by the new era. No packet changes unless something was lost: `a_witness_whose_link_comes_back_after_the_takeover_ends_the_era_whoever_speaks_first`.
- **A worker forgot what it had skipped if it claimed again,** as it does when the coordinator loses its proposal. It now keeps each part: `a_late_witness_ends_the_era_although_the_takeover_took_many_claims`.
- **One cheat could silence every older client,** and so have old disks believed: see [`false-witnesses`](false-witnesses.md#the-attack).

Two things are as they were, since the loss is real by then. While the coordinator is away, a leader that has been shown the proof plays on in the old era. While the store is away, the new era keeps the shard's players waiting.

**No era began without a loss** in 1,500 simulated blackouts, nor in 729 runs that saved to disk under crashes, splits, pauses, restores and outages of the coordinator.

**With real processes,** on four servers and etcd:

| Tried | Found |
| --- | --- |
| The first reproductions, with two and three old disks | Every shard with players stalled, and nobody went back |
| Commands, kicks and deletions with the store frozen or killed | Each was confirmed within 0.14 s |
| The same with etcd frozen | Within 0.04 s |
| The same with both frozen | 1 s each for the first 4 s, until etcd was known to be away, and then 0.02 s |
| 9,189 commands, while two servers were killed in turn under a frozen store, and then everything crashed three times | The slowest took 0.44 s, and 0.7 s across a crash of everything. Every player ended where its last command put it, the last 900 were `applied`, and no era began |

Imports, relays and a rotation of secrets were not tried with real processes.

**Thirteen failing seeds were traced,** before reads waited for the floor. Six were among 3,000 of `old-disks` alone, and seven among 3,700 with other faults, mostly cuts of players.

| Seeds | Why nobody showed a proof |
| --- | --- |
| 5 | The API had read fillers of a kicked player, which no client is sent |
| 4 | The lost states were committed, but had reached no client |
| 2 | The client was waiting, but was cut off from every replica |
| 2 | The client had been kicked just before the crash. In one, a confirmed command was lost too, since the store went back with the disks |

### The attack on reads that wait

Any steady reader of the API made the floors [fill etcd](unrecorded-write.md#the-attack-on-the-fix), which is mended. Six readers then had their answers in 47 ms at the median.
`a_read_that_waits_for_the_floor_does_not_outlast_its_era` fails without its fix. Records of floors in the older form still count. Old disks and late proofs were only read again, and not tried with real processes.

### The attack on frames that wait

A real feed of 10 Hz went on with etcd, the store or both frozen or killed, and each fault cost one incomplete frame at most. While etcd was frozen for 0.2 to 0.7 s again and again, 14 to 31% were incomplete.

**A coordinator that answered but recorded nothing hid every player for as long as the store was away too.** Each frame's answer took 1 s, and a frame waits for 450 ms.
Such a coordinator now counts as away for frames after 0.5 s, as it does when the store can stand in. The node's `views_go_on_without_the_store_while_the_coordinator_answers_but_records_nothing` failed first.
etcd 3.4.23 took our writes even over its quota, so that was not seen with real processes.
That mend was read by someone else, and not run. Answers of the API still wait their full second, and hold up no frame. But with the store away, frames also go without a floor while a coordinator is only slower than 0.5 s.

### The attack on floors that other servers remember

Somebody else ran five or six real servers with etcd. In an outage of etcd, three servers' disks were copied, ten players were sent a command, and the copies were put back. No client was waiting.

| Tried | Found |
| --- | --- |
| The store is away too, and the two other servers run on | Those players' shards stalled, and nothing was lost once the latest disks were back. A build from before the fix lost all ten commands |
| The same, but all six servers crash, with two workers each | The same, by the files alone |
| All five crash, and the store goes back with the disks | The same |
| All five crash, and the two that remember start 4 s after the others | All ten commands were lost, which is [what is left](#what-is-left) |
| 24 crashes of every server under load, with the latest disks, in or just after an outage of etcd or of both. Some followed a frozen server or a SIGTERM | Each resumed by itself, no era began, and none of 3,294 commands was lost |
| Leftover files after `accept-loss`, a restore and `adopt-store`, each followed by a crash of everything | Nothing stalled |
| A file that is empty, cut short or random, or names a shard that does not exist | Nothing stalled |
| 2,033 commands and reads, while etcd, the store or both were frozen, or both killed | None failed, and the slowest took 0.69 s |

The first run of each of the first three ended with other shards stalled. Those had gone on beside the old disks, so the disks that came back were old for them. We read that in the logs of two runs, and then judged only the ten players' shards.

**The file had no checksum.** One flipped bit raised a floor's era, and the server had that recorded when it next started. The next crash of everything stalled that shard, although its disks were the latest. It now has a digest, as has the file of writes, and `no_flipped_bit_changes_a_serial` tries every bit.
`accept-loss` brought it back with nothing lost, and a further crash stalled nothing. By reading, it would stall again for as long as the false era is above the shard's.

Processes were killed, but no power was cut.

## Is a fix left?

**None for the last second's moves** when no client shows its proof: [the two histories](#what-is-left) leave the same bytes, and each way of telling them apart breaks another promise.

**For an outage of the coordinator,** in which the store is away or goes back too, [the other servers now remember the floor](#fix). If every server's disk goes back, the two histories are again the same, and no fix is left.
A server that brings its floor only after the takeover is not heeded. It could end the era as a late witness does, which would tell the players but save nothing. That has not been built.
