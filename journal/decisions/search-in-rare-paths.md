# A search in rare paths: kicks, clocks, secrets, disks and the game's bugs

Someone who had written none of the code read it for ways to lose data or give a wrong answer, and then attacked real processes with a
client written from the protocol alone. Each attack was run once before its cure and once after, on a machine with a load average near 100.

| Finding | How we knew | Test |
| --- | --- | --- |
| One loop ended two servers | It happened once in a test. Freezing the leader 15 ms into the loop repeats it | `a_loop_costs_one_server_even_if_its_successor_meets_it_before_any_report` |
| With every disk full, 435 confirmed ticks were lost, though nothing crashed | Four servers, each on a `tmpfs` that we filled | `no_state_is_confirmed_once_no_disk_can_keep_it` |
| A clock that was behind undid a kick, and admitted expired tokens | It was listed as not defended | `a_clock_that_is_behind_undoes_no_kick`, and three beside it |
| A feed went on after its secret was removed | 19 frames came in the 2 s in which other requests got 401 | `a_feed_ends_when_its_secret_is_removed` |
| A kick or a release made a player who had never played | A read gave 404, and then 200 | `a_kick_or_a_release_does_not_make_a_player` |
| A shard's second crash report overwrote its first | Reading. Two cheats on one shard did not hit the window from outside | `a_later_report_does_not_hide_an_earlier_one` |
| Any packet made the leader call `footprint` for a quarantined player, so a loop there would spread | Reading | `no_packet_makes_the_game_look_at_a_quarantined_player` |
| A step that blocks was never noticed, and would hang each successor in turn | It was listed as remaining | `a_step_that_sleeps_for_ever_is_reported_like_a_loop` |

## One server at most, whoever is first

The watchdog needs 40 ms of a loop's CPU time, and the successor takes over after 250 ms of silence. On a crowded machine the two fell
in the same millisecond, and the successor ran the input too. No constant mends that. A successor cannot tell a dead leader from a slow one,
so it must either wait for ever, or be able to survive the call.

| Option | Why not |
| --- | --- |
| Report a suspect early, by wall time | It narrows the race. A frozen process reports nothing |
| Let the watchdog answer heartbeats while the worker is in a call | The same, and a starved worker would keep its shards |
| Have a successor try each player's first inputs in a child process | It slows every failover, and a cheat can send a harmless input first |
| Always jump out of the call, and lose no server | After a crash the memory is suspect, so going on should be the exception |
| **The first server to report ends. Any other jumps out of the call** | Chosen |

We argued these, and built only the last. Reports are now a numbered list in the coordinator, and each is written by compare-and-set. A watchdog that
finds its player in a report which its worker has not yet read knows that it is second. It then makes the worker leave the call by a long jump, from a signal
handler, and the worker treats that as a panic. So the coordinator's order decides, and no clock does. The list also keeps every report, which mends the overwriting.

The jump needed two precautions. The guarded call now holds only the game's code, and the engine counts the step afterwards. And a looping
thread is never taken out of the C library, where it might hold the allocator's lock; the watchdog asks again until it is outside.

**What it costs.** Each call saves a few registers; the library quotes 3 ns, and we did not measure it in a loaded server. The jump runs no destructors,
which Rust does not promise to be sound. A second server that survives a crash may have damaged memory, so the runbook says to restart it.
It cannot survive a call to `exit`, or a call that blocks inside the C library. For those two, the race remains.

## Full disks

With `node.saved = "memory"`, a replica went on confirming entries after its disk had failed. One such server hands its shards over, and that held.
But all disks fill at about the same rate. Then nobody could take the shards, and some players played on for 4 s, from tick 207 to 642. They left, and were
evicted to disks that dropped them. The only cure for a failed disk is a restart, after which four shards stalled, and accepting the loss put those players back at tick 207.

A failed disk now confirms nothing more, as was already so with `node.saved = "disk"`. In the same attack every player paused within a tick of the failure.
After we freed space and restarted the servers in turn, every shard was protected and no loss had to be accepted. That will not always be so: the disk trails
by up to 50 ms, and a shard that cannot prove those moments stalls. We did not try to resume without a restart, because the B-tree must be reopened after an error.

## Clocks

A worker took a token that fitted its clock as it was at the start, or as it is now, since it could not tell which was right. One machine cannot, but a
cluster can. Each server now gossips its date, and one that is over 1 s from the median goes by the median, both to judge tokens and to issue them.
A server that is near the median keeps its own clock, because the median wavers with the network's delay, and a later token must not seem older.

Two tests demanded that a server accept tokens dated by its own wrong clock. That was the flaw itself, so four tests replace them. They still demand
that no clock locks anybody out, leaves a bar behind, or needs a restart.

## What held

- A kicked player's token was still refused after the player had been evicted and its leader killed.
- Eight players played through a rotation of every secret, with one server killed and restarted in the middle and another killed afterwards: 9,925 states, no violation, and a
  worst pause of 0.29 s. A token under the removed secret got no state.
- One full disk cost no tick. With `node.saved = "disk"`, all disks full paused play and lost nothing.
- Two cheats who crashed the game on one shard, sending to every server at once, ended two servers and no more.
- We read the paths of logins, goodbyes, kicks, holds and rests for a way to stop a player's time (S11), and found none. We ran no new attack on it.

## Left alone

A lossy link loses about 100 inputs among 300 joins. That is the [known price](stopped-time.md) of starting a player's time at the login, and no answer is wrong.
We considered spending the credit on fillers whenever a Join is repeated. But on a link with a round trip over 120 ms every Join is repeated, and those
fillers would void inputs that are already on their way.

Three of the simulator's first 6,000 seeds fail, and are not mended. Two of them fail in the same way without these changes.

- In seed 5868 a leader's disk stalls with `node.saved = "memory"`, and an honest player pauses for 2.8 s. The worker waits 5 s before it gives such a disk up,
  although a returning player's login waits for a read from it. The wait should be short whenever a read is outstanding. ([Since mended](open-findings.md).)
- In seeds 1506 and 4059, after restores, the checker cannot place a command, and so cannot replay two or three states. It finds no wrong state.
  [A later search](search-after-loss.md) mended one cause of this.
