# A search for losses around eras, backups and offline players

Someone who had written none of the code looked for lost data and wrong answers in the rare paths: accepting a loss, backup and restore,
commands across them, the cold store, and identity. The method was to read the code for a weak spot, and then to attack real server
processes from outside, with the command line, the HTTP API and a client written from `docs/protocol/protocol.md`. Each figure is from one run.

## Found and mended

| What happened | Why | The cure |
| --- | --- | --- |
| **`restore` threw away players who were not in the backup.** With three servers of five frozen, restoring an empty backup exited with 0 and left 275 players of 300 | It began its era by accepting the loss of every shard, the stalled ones too, with no preview | A restore only raises the era, and a takeover still needs its proof. It refuses to start during a stall |
| **An `accept-loss` that failed took effect later.** With one server of six up, it failed with "cannot reach the cluster". `status` then exited with 0 and showed no stall. The others were started 2 s apart, and 233 players of 300 were left | The decision was written although nobody could act on it. The first two servers carried it out, and passed over those that started later. The client showed only the last server's error | Nothing is written until two servers and the coordinator are up. A repeated request waits for shards that are still resuming, and a server's answer outranks a refused connection |
| **Repeating commands after a restore, as the guide advises, took 137 of 200 a second time** | A key's age was a difference of ticks, and a new era adds at least 2^34 to that. The first command in the new era cut the keys to the last 64 | Age is counted in steps played, across eras |
| **Restoring an old backup by mistake, and then the right one, queued a command again** that the right one already reflected, and reported another as lost that was not | The newer backup had forgotten both keys | A command that is older than all that the backup remembers is neither pending nor lost. The log notes which pending commands came from a backup |
| **A restore could lower a player's tick.** A backup whose era was an hour ahead of the new cluster's clock came back at a lower tick | The new era came from the calendar alone | It is also higher than any in the backup |
| **A restore from a pipe began a new era, and then failed** | The file is read twice, and was opened twice. A backup that took its name in between would also have been imported unchecked; one try did not hit that window | It is opened once, and must be able to rewind |
| **One offline player that does not parse kept its shard from getting a new follower,** and made every backup fail with "too much is waiting" | The receiver parsed each player only to learn its ID and version | Those now travel beside the bytes. An export names the player, and `backup --skip-unreadable` goes on after it |

The tests are in `testing/end-to-end/server/eras.rs` and `commands.rs`, `crates/node/src/commands.rs` and `crates/node/tests/behaviour/damage.rs`.
No way is known for a player to become unreadable, since each record has a checksum, so that test plants one.

For the first, a check for stalls in the command line would have been shorter. It would have left a window: a shard that lost two servers just
after the check would still have resumed without proof. The flag also served as a handshake, since only a leader that had seen the new era could
clear it. The server now asks each leader for its era instead. The simulator's restores were changed to match.
That made seed 52 of its test of disasters and restores fail, with a state that the checker could not replay. Twelve commands fell on a player's first
step in an era, a reply marks only the last four, and the checker threw such receipts away because an import may overturn them. It now tries them in
a replay, and still holds nothing against them. Seeds 1506 and 4059, which had failed in that way before, pass too, though the new restore may have changed their course.
The gap is narrower but not closed: at `8d37834`, seed 1978 of the first 2,000 still has one state that cannot be replayed for an unplaced command, after several restores.

The lab's test of offline players was found failing for all 5,000 of them. It expected an imported player at an era's first tick, but since `e530d9e` an import
that changes a state gives it the next. It now expects exactly that tick.

For the wrong backup, a rule on numbers alone was considered. It would have reported as lost a command sent to a new cluster just before its
restore, which is far more common than the mistake that it guards against.

The simulator missed these because most lie in the command line and the HTTP server, which it does not run, and the rest need over 64 commands for one player.

## Found and not mended

The first two of these, and the refused import, [were mended later](waking-after-a-loss.md).

- **A leader and a follower that were only frozen or cut off answer from the old era after a loss is accepted,** until they see the coordinator.
  In the random runs below, a read 0.09 s after three frozen servers woke gave five players lower ticks than an earlier read had. (Another run saw one lower tick, and did not log when.) A command confirmed
  then would be lost. Requests that were queued before the servers woke never showed it, in 180 tries, so the first guess at a reproduction was wrong.
  A lease from the coordinator would close it, but play and the API are promised to go on without the coordinator. A server could at least wait,
  after a long pause, until the coordinator has answered or failed to. For now `accept-loss` and the guide tell the operator to stop those servers.
- **After an accepted loss, or a restore into a new cluster, the lost commands are not named.** The servers that knew them are gone. `accept-loss` now says
  that the backend must repeat its recent commands. A restore in place names only those whose keys are remembered.
- If a player plays between a wrong restore and the right one, a command that waited in the wrong backup can still be reported as lost when it is not.
- **No command reads set-aside data back, or says how much there is.** Each accepted loss adds another copy of the offline players.
- A refused import of an ID that has never played creates that player at its spawn.

## What held

| Attack | Outcome |
| --- | --- |
| One server of four killed 0.1, 0.3, 0.8 or 1.5 s into a restore of 6,001 players | Every player had the restored state each time |
| All four servers killed with 150,001 offline players, in 32 shards and then in 2, and the loss accepted | Served again in 5.0 s and 6.5 s, with no contest between claimants. A backup after the run in 2 shards had every player |
| Five servers, 40 players, and a random run of backups, restores, and accepted losses after three servers were frozen, killed or wiped | In 7 runs, with 173 such faults and 40 restores, none of 71,351 reads gave two states for one tick or listed a key twice. Two runs saw lower ticks, as above |

By reading only, and with nothing found: the order of versions in the cold store across eras, the merging of memory and the cold store in an export,
that a replica of an old lineage is set aside and never deleted, and the checks of identity in the cluster's record, on disks and in backups.
