# Patch day: a stop in order, and a start from seals

## The problem, and how we knew

A changed rule, field or level needed a new cluster. The only way to keep the players was to back them up, rewrite the hex and restore: 83 s for 200,000 saved players,
growing with all who had ever played, and every one was told of a loss.

## The design

**A state says its version, and is migrated when somebody needs it.** Rows always had a version. Now a checkpoint, a session in memory and a line of a backup have one too.
A session of an earlier version is only bytes, which are copied, stored and backed up unread. It is migrated in one place: when a login, a read or a command finds it. The result enters the log whole.
So "exactly once" is no protocol. The version and the bytes change in one entry, and a state of the cluster's version is never migrated.

**The switch is a whole-site restart,** which [already](../bugs/whole-site.md) begins an era that is no loss, logs everybody in again, and holds each resident against its row.
Takeover, the quorum and the store's rules know nothing of patches.

**One record says what runs:** the cluster's own, which gains a build, a count of patches and a stage.

| Stage | Servers | `patch`, run from any build |
| --- | --- | --- |
| open | play | checks, tries the migration on every saved player, and closes |
| closed | end every connection, and refuse logins | waits until each replica has a checkpoint with no deferred step, and switches. From the build that runs, it opens |
| switched | of the old build: seal, and become the new one. Of the new: recover, but stay closed | waits until every shard is served, and opens. From another build, it switches again |

The command means "run the build that I am". So there is no cancel, no resume and no rollback: each is the same command, from one build or the other.
No state is of the new version until the world opens, and that is why going back loses nothing until then.

| Instead | Why not |
| --- | --- |
| Write every online player to the store, and start empty | The break grows with the players online: 30 to 45 s for 200,000 |
| Each replica migrates its disk as it starts | Three calls for each player, a loop would end all three servers at every start, and going back would need the old disks |
| Followers replay their deferred steps as they close | 250 steps for each session on average, on each follower. The leader has the states, and sending one costs less than two steps |
| The new build reads the old log | It cannot replay the old rules' steps |
| The command uploads the program | The admin token, which every backend holds, would run any code on every server |
| No notice for clients, but only a reset and a refused login | We built this first. The old servers are gone 0.1 s after they close, so it told 135 clients of 1,000, even on loopback. It remains for a notice that is lost |

## How long the break is

One run each, on five shared cores, with four servers, etcd and PostgreSQL. Every player and command was checked, and none was wrong.

| Online | Offline | Build | Half play again | 99% |
| --- | --- | --- | --- | --- |
| 1,500 | 100,000 | debug | 2.7 s | 3.0 s |
| 5,000, at 10 packets a second | 100,000 | release | 2.3 s | 5.4 s |

At full size, with six servers of one worker, the 20,000 had not all logged in after 120 s, in three runs. The trial gave no reason. Once it listed its clients' statuses, 14,589 were `Refused(Full)`.
That was right, since such a worker carries 900 direct players. The trial had also ignored `--bundled`. With that and twelve workers, [the break was 6.1 to 6.5 s](../../reports/patch-day.md).

But the world was open again after 1.2 s, and with `--admit everyone` the break was 3.6 s. A new process has measured nothing, and took the work of the logins for the lasting cost of its few sessions.
So it told up to 5,400 players who had just been playing that the cluster was full, and each waited 2 to 3 s.

| Option | Why not, or why |
| --- | --- |
| Admit every returning player for some seconds | Those of the last minute may be several times those who were online: [we had that storm](storms.md). Not built |
| Start the measured average from the residents | Newcomers would get that room too, and with it the reserve for a crash. Not built |
| Write the measured capacity into the seal | A stored format, for a figure that the new rules may change. Not built |
| **For 10 s, take back as many as were resident, with their reserve** | Chosen. Nobody was refused, and the break fell to 3.0 to 3.7 s. [A rule for any restart](the-reserve.md#after-a-restart) has since replaced it |

## With a fault at each stage

Seconds until 99% of 1,000 clients played again, with 2,000 more offline. Each fault lasts 3 s. One run each, of a debug build on five shared cores, with four servers, etcd and the embedded store.
No run lost a state or a command, or told anybody of a loss. With no fault it took 1.1 s.

| What fails | Checking | Closing | Switching | Starting | Opening |
| --- | --- | --- | --- | --- | --- |
| A server | 3.4 | 4.5 | 2.4 | 2.0 | 1.8 |
| etcd | 1.4 | 4.1 | 4.5 | 4.6 | 2.1 |
| The store | 1.4 | 3.4 | 3.7 | 3.9 | 4.2 |
| The command | 1.1 | 4.5 | 3.7 | 3.8 | 1.1 |

## What the simulator found

**A leader that had not yet heard of its own term said that it was settled.** It took itself for a spare, so it never logged its states. A follower that was added during the switch then had deferred steps, and the new build could not read its disk.
With the leader's disk lost too, the shard stalled. That was one seed in 2,000. Now nobody is settled while taking a shard over.

Two mends came first, and the seed failed with each: waiting for learners, and waiting for a leader whom *its own* map names.
Later changes moved that seed, so a test of the node now holds this.

**The checker cried loss** where a real loss was followed by a patch: it searched the second era with the small budget that is meant for the first. With the full budget it finds the path.

## What a new user found

Going back from a cluster's first patch was refused, since nobody had staged the old build. A server cannot stage itself, because under systemd it may not write programs. So the guide stages both, and `patch` warns.
