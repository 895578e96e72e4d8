# Storms

## Returning players

Five crowds played in turn within a minute, and four of them then came back together. Admission let every returning player in. Workers whose limits summed to 5,500 took 15,500, and those who had played throughout paused for 13 to 15 s.

| Bound | Why not, or why |
| --- | --- |
| None while the level is low, and refuse at level 2 | In a shortage of CPU or network, a player who lost its connection could never come back. Not built |
| The measured capacity | An overloaded worker measures its capacity as just the sessions that it has, so this is the same. Not built |
| The capacity plus what a worker takes on trust | Built first. A worker with room for 20 costly players took 37 |
| The greater of the two, and no overload lowers it | Built second. It stopped the crowd at 7,800, but the others still paused for 11 s. The four workers shared one core, so each had measured far more room than it had |
| **85% of the measured capacity; in an overload, the ordinary limit from before it** | Chosen. It took 4,650, and the longest pause was 445 ms. The crowd's sessions were gone 6 s after it vanished |

These are single runs on four cores of a busy machine. There `f130a716` took 15,300, paused the others for 5.9 s, and needed 12 s to end the sessions.

## Those who have left

Nobody was timed out while fillers were held, and an overload holds them. So the fillers of vanished players kept the overload going.

We first let only a pause or a stall of over a second excuse a silence. `a_hold_on_fillers_that_never_ends_loses_no_time` failed, and was right: a worker that is behind and hears nobody may be the deaf one.
A silent client is now timed out in an overload if its shard has been served for a second, and its worker hears some other player.

## Refusals "despite room"

Storms at 600 to 900 players a core had 1 to 8% of their logins refused, and the lab said "despite room". It knew of no room: without `--seats`, it takes the room for endless.
With one datagram for each input, a search finds some 750 to 850 a core through a kill, and admission aims at 85% of that. So refusals in the upper part of that range are right.
At 600, two storms have since [had no refusal](../../reports/logins-backups-idle.md#storms-at-600-players-a-core).

Such refusals still fail a trial, or a cluster could pass by admitting nobody. The verdict now says "within the load that should fit".

Admission was wrong in one way, which shows where players leave as fast as they come. It measured its capacity by the players whose inputs it applied, and held that against all sessions, with those in their last second after a goodbye.
At 10,000 logins a second those are 11,000 of 26,000, and one run refused 14,328 logins on workers that were about half busy. They now take no room, and their cost counts as the others'.
To count them as players in the measurement too would have made a worker overrate itself whenever a crowd leaves.

## Ten thousand logins a second

In `scenarios/launch.toml`, 10,000 places are each taken for a second by a player who was only in the store, while 5,000 others play.

A short stay hid slow logins: the lab does not judge one that is given up within 2 s. An overloaded rehearsal kept T5 while 35,000 of 52,000 never got in. `stay_until_joined` ends that.
Slow logins now lower the rate instead, so read the number of logins beside the verdict.

Rehearsals on four cores of a busy machine, with three workers and three nodes of PostgreSQL, one run each:

| Logins a second | p99 | Refused | Those who play, on time |
| --- | --- | --- | --- |
| 560 | 45 ms | 0 | 99.1% |
| 1,570 | 230 ms | 0 | 59%, while compilers shared the cores |

[At full size](../../reports/logins-backups-idle.md), twelve workers took 10,500 a second in all three runs, with no change. One run failed around the storm.
In its read-back, which logs in as fast as it can, 544 logins got no answer for 15 s. That was [`starved-reads`](../bugs/starved-reads.md).
A fourth run, of the same seed on a dev build and a busy disk, logged every login that went unanswered, and had none. It failed T5 with 92%, and refused 14,555 logins.
