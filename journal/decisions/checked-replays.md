# Checked replays

## The problem, and how we knew

Followers keep a player's inputs and step them only at a takeover. We relied on the fingerprint of the rules to keep other builds out, but that is a sample
of a few thousand steps. Two trials from outside, against `34221ac`, showed what follows:

- A build that differed only above a height of 319.9 m took over, replayed its deferred steps, and changed saved history for good, in 7 runs of 7. Nothing noticed.
- Followers ran the game unguarded for each filler and command. While the fix for a game's bug was rolled out, the mended leader saved a step on which
  its followers failed. Both ended, and one restarted 200 times in 5 s, since it met the same step on its disk.

No sample can show that two builds are equal, and a studio must be able to roll out a fix. So the replay itself has to be checked.

## Options

We built only the last. The others were argued.

| Option | Cost | Why not |
| --- | --- | --- |
| Log what each step changed, and never replay | About 10 bytes a step with a game's extrapolation, and about 35 without | The extrapolation is the game's code too, and could differ in the same way |
| One digest for each batch of inputs | 1 to 3 bytes a step | It cannot say whose state is wrong, so one player would stall a shard |
| 16 bits for each step, with the last four steps checked | 2 bytes | A difference in the very last step would pass once in 65,536 |
| **32 bits for each step, with the last checked** | 4 bytes, to each follower | Chosen |

Every step needs its digest, because any step may be the last that a successor finds. Replication grows by 8 bytes an input. The digest is a sum over the state's
words, so a step updates it from the words that changed, and it fits in padding that the session already had.

## A follower no longer runs the game

This removed the second bug, in place of guarding it. A filler is logged with the input that the game made up. A step with commands, and one in every few hundred, is logged
by its result. That result is one entry with the step, and not an entry after it: otherwise the log could end between the two, and the room for deferred inputs would need a second rule.
Applying the log is now the engine's code alone, so recovery from a disk cannot fail on a game's bug either. A player who is not heard also costs one step a tick, and not three.

## When a replay fails

| Option | Why not |
| --- | --- |
| The candidate stands down, and the other follower tries | The whole shard waits 1.2 s more for one player. A drain could never end |
| Quarantine the player at once | A planned handover to a mended build would quarantine everybody whom the fix touches, though the old leader has their states |
| **Ask the followers for the state, and quarantine only if none has it** | Chosen. The digest shows whether an answer is right, so it does not matter who gives it |

A player whom nobody can replay stays in memory with its last whole state and its inputs. It is neither shown nor stored. `release` tries the replay again, on whatever build the owner then has,
and `release --accept-loss` gives the steps up, for [that player alone](../bugs/release-takes-others.md).

A server whose replay differs logs an error and counts `failed_replays`. That alone does not tell it which build is the right one.

## What it showed

The simulator gives one server other rules in three of ten harsh runs: its replay drifts, panics or never returns. 600 seeds had 148 failed replays and no violation.

**A risk that we took.** The leader updates the digest only within the step's footprint. A game whose footprint is too small now fails its replays, where before it only had wrong replies. The determinism test checks the footprint.

## The odd server then led all the same

At first a successor whose replay had missed its digest took the true states from its follower, and then led, with its own rules. In a trial with real processes no saved state
changed, but each of six runs had one or two wrong steps. We made the odd build print each step that differed. It printed 77 before it took over, which were its replays, and one
after. The checker found exactly one wrong step in that run: a player had passed again through the height where the rules differ.

A follower that repeats the steps makes it two builds against one. So a candidate that hears of this is **outvoted**, and gives way.

| Question | Options | Chosen |
| --- | --- | --- |
| What is proof? | Any state that fits the digest. But the old leader always has one, and so has a follower that was sent a snapshot. An odd leader that handed its shards over would then turn each successor odd | The follower says how many steps it replayed, and they must include all that failed here |
| How does a candidate give up its claim? | Wait 1.2 s to be displaced. Or lead and hand over, but the clients' resent inputs are stepped in the first pass | It sends the offer that a leader sends for a planned move. Followers needed no change. After 600 ms it leads, so that the shard cannot stall |
| What of its other shards, and of later moves? | Refuse only the shard whose replay failed. But the next player to reach the spot may be in any shard | The whole server is unfit, as `other_rules`. Its other workers learn that by gossip |
| What if the odd build is the mended one? | Stay unfit until restarted. Then the last old server would carry everybody, and could not be drained | The verdict lasts only while the follower that gave the proof is fit. Only the outvoted server with the lowest ID stands aside, since a cluster has room for the loss of one. `/readyz` still passes, or a rolling update would halt |

In the same trial the followers led 50 to 60 ms after the verdict. We also replaced five servers of two workers with the odd build, one by one, while 100 players crossed that height every second.
In that one run, at most one server stood aside whenever we looked, nobody was quarantined, the longest pause was 110 ms, and all five were fit at the end.

## What is still open

**A build's own steps are not checked when it makes them.** An odd server leads by its own rules until one of its replays fails and a follower's succeeds. That includes the moments
in which it takes over a shard whose steps it replays alike, just before the verdict on another. A second odd server leads on, though `status` shows it as outvoted.
Only a follower that ran every step could prevent these, and that is the cost that deferring them saves.

Such a build must now [be admitted](../bugs/odd-leader.md) by an operator. And [a verdict can no longer be lost](../bugs/verdict-told-once.md) on its way.

## Half a digest, and the whole one again

`3473e702` [logged 16 bits a step](compact-packets.md#half-a-digest-in-the-log), to save bytes. A replay that was wrong only in a player's last step then passed once in 65,536, and the promises were reworded to say so. The log has `5205a21d`'s format again, with 32 bits.

We looked for a code that is as strong with fewer bits. All were judged on paper.

| Option | Bytes to a follower, for an entry of *n* players | Why not |
| --- | --- | --- |
| 16 bits each, and a sum of the entry's high halves | 2*n* + 2 | The sum needs every member's digest. One player whose replay fails leaves the others with 16 bits, and a build with other rules is just when some replays fail. To refuse them all would break S12 |
| 16 bits each, and a running sum for the shard | 2*n* + 2 | The same, with the whole shard as the entry. A wrong sum does not say whose state is wrong either |
| 16 bits each, and *k* Reed-Solomon symbols | 2*n* + 2*k* | It is as strong only while fewer than *k* replays fail. All *n* may |
| A digest that is chained over a player's steps | 2*n* | It strengthens the earlier steps. The last is still in only one check |
| One half to each follower | 2*n* | A step is committed once one follower has it |
| The high half follows with the next step | 2*n* | The step has been shown by then |
| **32 bits for each player's last step in an entry** | 4*n* | Chosen |

So 32 bits are the least that gives each player a verdict of its own, whatever the others' replays do. They cost 4 bytes an input, to the two followers together. At a round trip of zero that makes about 61 bytes where halves had 57, or 0.72 of `5205a21d`'s where the aim is 0.65.

Disks [thin their logs](thinned-journal.md) again, or they would write a third more than at `5205a21d`. That took 2% of a worker's time, so the disk's thread now does it.

With that, and [four copies of each input](compact-packets.md), 1,500 bundled players on three servers gave these bytes an input. Each row is one run of 20 s on a dev build, with `--set gather_us=500 --bundle-wait-us 1000`.
They do not compare with [the runs with halves](compact-packets.md#results), which lasted a minute on busier cores: late passes make longer entries, and a new link repeats every input for 5 s.

| | Up | Down | Followers | Disks |
| --- | --- | --- | --- | --- |
| A round trip of zero, three shards | 24.6 | 16.3 | 24.0 | 25.5 |
| The same with 256 shards | 24.7 | 16.3 | 51.4 | 38.0 |
| 100 ms and 1% loss, three shards | 40.8 | 17.2 | 24.2 | 26.1 |

### What it costs in instructions

`cargo xtask cost` counted 5,716 instructions an input on the servers at `69ead626`, which is 1.045 of the committed 5,469. A fresh count of `c917e6fb` gave 5,479. These are the differences by function, from one run of each.

| Cause | Functions | Instructions an input |
| --- | --- | --- |
| Thinning, which the gate counts though the disk's thread does it | `read_slots` 72, `thin` 41, `Entry::read` 13, and probably `memcpy`'s 15 | 141 |
| Whole digests in place of halves | `pack` −18, `apply` 15, `tally_all` −10 | −13 |
| Labels of two bytes in bundles | `PlayersPort::receive` 17, the rig's `serve` 14 | 31 |
| The step's new branches, for contact and for logging states twice as often | `handle_run` | 10 |
| **Not traced.** The source of this function is unchanged, and its growth is spread over what it inlines | `Answers::make` | 29 |
| All else, at under 4 a function | | 21 |
| An accident, now mended: since there are two widths of lanes, each reply made a call to ask for them | `Option::filter` and its caller | 18 |

So the committed figure is now 5,698, and the generator's 10,554 for 10,449. Its rise was not traced. Contact takes at most 0.2% from a game without it, by `handle_run`. The bench has no delay, so it does not count an input's fourth copy.

The mend needed both `#[inline(always)]` and the removal of the closure. Either one alone left the call, and gained under 4.
