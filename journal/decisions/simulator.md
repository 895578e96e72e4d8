# The simulator

## The problem

A takeover lasts a few tens of milliseconds, and most of what can go wrong needs a second fault
inside that window. Real processes meet that case too rarely, and never twice alike. So
`testing/sim` runs the real workers, clients and checker in one thread, with a made-up network,
disks, clocks and coordinator, all driven by one seed.

```
surefoot-lab sim --seeds 0..1000          # a summary; a failure prints its knobs and faults
surefoot-lab sim --seeds 253 --trace      # the same run, with the workers' logs
cargo xtask planted-bugs                  # shows that it can fail
```

A seed names a run only on one commit: any change to the packets shifts every later draw.

## Choices

- **Each seed turns on a few faults, not all.** With all of them on, the cluster is nearly always
  down and nothing is saved that could be lost. A seed also draws the size, both meanings of saved,
  one or two followers, datagram size, latencies, and who plays.
- **Ambushes.** About a quarter of the faults wait for a write to the map and strike within 128 ms.
- **Three stories.** *Within*: one fault at a time, some never undone; no honest pause over 2 s,
  protected in 10 s, at most 6 takeovers and 24 writes for one shard and one fault. *Beyond*: many
  at once; afterwards a shard may be stalled only if its crew really lost something, which the
  simulator knows and the workers do not. *Blackout*: everything stops, and must resume unaided.
- **The crowd is told of no fault,** so it excuses no pause.
- **Small worlds,** 3 to 7 servers and 2 to 6 players. A seed costs about 50 ms. The profile is
  flat: the game's step, the event queue and the cipher lead, and no function has over 7%.

## What it found

Without players, 20,000 seeds passed on the worker's first version. With them, 60 of the first
1,129 failed. Two bugs broke safety; the rest cost time.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Healthy followers were dropped, and takeovers never ended | A link drops overtaken datagrams, and a resend was one burst of the whole backlog. The longer the burst, the less likely its first datagram was to be accepted | A resend cuts the window to a quarter; acks grow it, and count half-received entries. Failures fell from 5% to 0.6% |
| S7: up to 430 ms of extra play after a shard went away and came back | The old owner kept its estimate of the shard's clock, which was ahead of its successor's | Each new epoch starts the estimate afresh |
| S1: an offline player came back as new. Once in 100,000 seeds | A worker dropped its batches after its disk failed, but at a stop still wrote its last. That checkpoint vouched for a vault without the player | Nothing is written after a failure |
| One bad link, and the two ends took the claim from each other every 130 ms | Each saw the other as down, and neither had time to finish | A claim that displaced another stands while gossip says that its maker lives |
| A player got only fillers, for good | Its link was down during a handover. Then states came from the new owner, so it never probed, and its inputs went to the old one | An owner sends the route with fillers until the client sends it inputs. Our first fix also stopped at a probe, and failed once in 100,000 |
| A second server cut off from players never stepped aside | The guard against emptying the fleet held for the whole 30 s of the first one's exile | Only complaints that begin together count as one outage |
| With three servers, a crash soon after a disk stall paused play for 3 s | A disk that had recovered stayed barred for 5 s, even as the last resort | Probation is a condition of its own: used if there is no other |
| A takeover took 640 ms | It seeded only the old owner, whose disk was stuck | Such members are skipped |
| A server with a stuck disk kept its shards | It offered them only to fit workers, which needed a snapshot from that disk | It offers them to its followers first, even on probation |
| A slow takeover was reported as a stall | The status ignored that the claimant had its proof | The claimant says "moving". Other workers cannot know, and may still say "stalled" |
| With three servers, a drain never finished | Nobody could replace the follower, so it was kept | It is dropped |
| Followers changed ten times a second | Sessions had been given more weight in the balance but not in offers. Each declined offer had changed the followers first | One function weighs for both |
| A shard was named to an owner and never served | The owner lost the coordinator just after its write. Its heartbeats went on | A claimant keeps fencing its followers, who claim if that goes on after it is named |
| An owner stayed a follower short | It had lost the coordinator | After 2 s it offers the shard to its heir |

Three failures were not the cluster's:

- **A false S4.** The checker rebuilt a late delta on a state that nobody had seen. With rival
  payloads that state was its own guess. It now uses the first seen state in the delta's range.
  Our first guess was a fork in the takeover, because the seed had one at that very moment.
- **A false S1.** A cheat confirmed marks that it had not received, and one teleport hid another
  whose answer came late. For cheats only, such steps no longer count against a command.
- **Two faults taken for one.** A crash was let strike while a graceful stop was still under way.
  *Within* now waits for the stop.

## What it does not show

- A worker believes that it is cut off from players only when most of its connected players complain.
  Before any has joined, its shards wait for the link, so *Within* lets them join first. The rule
  once asked for five complaints, and these seeds were given six players to get round that. The
  independent check called it what it was, a breach of T3. Now fewer will do if they are unanimous,
  and the seeds have from one to six.
- A takeover cannot finish without the coordinator, so *Within* keeps an outage that begins in the
  middle of one under 700 ms.
- Two old disks at once. They can agree on a past that is not the latest, and nothing could tell.
- CPU time, full sockets, relays, backups, and the real store and etcd. Those are the lab's.

## Planted bugs

Each is a patch of a line or three in `testing/sim/planted-bugs`. On commit 4c55b26:

| Bug | First seed | Caught by |
| --- | --- | --- |
| A reply before the ack | 1 | S1 |
| No fencing | 8 | S1 |
| Fencing only one member | 8 | S1 |
| A restarted server counts at once | 1 | S1 |
| An unsaved filler | 330 | S1 |
| Credit reset by a failover | 0 | T3: an honest player paused 2.06 s, before S7 had a case |
| An ack before the sync | 12 | S1 |
| One disk is proof | 3,794 | S1 |
| New followers ignored during a change | 46 | S1 |
| A retried command applied again | 1 | S2 |
| The vault left out of a snapshot | 41 | S1 |

The thousand seeds in `cargo test` would have missed one of them. On `f5cf720` all eleven were found again, the last by seed 798.

### One build for all of them

With a hundred bugs, a build for each had become the limit. Most were no longer hunted after each change, and one no longer compiled.

| Design | Cost |
| --- | --- |
| An incremental build for each, at `opt-level = 1`, five at a time | No bug was caught in the first 2.5 minutes after the first build, on about five cores. The simulator holds the engine four times, once for each game |
| Every patched function gets both bodies, and the environment chooses | One release build of about three minutes. 48 bugs were then hunted in two minutes, with up to 60 seeds each, on the same cores |

The second is what mutation testers call mutant schemata. Two patches changed more than a function's body, and were rewritten.

Hunting all of them again found these gaps:

- **A run that never ended hung the sweep.** With two of the bugs of contact, some seeds did so. Such a run now fails after two simulated minutes of overtime.
- **`ejection-among-the-throttled` was no longer caught.** Its test passed with the bug, so that guard had no test. It has one now.
- **A patch without context can drift.** After a change above it, `world-fact-never-forgotten` landed on a twin of its line, and was missed. It now has a line of context.
- **A `Test:` was never run without its bug.** It is now.
- **`crowd-shows-the-way-of-the-hidden` breaks N4 in half of the seeds,** and its own N1 in about one of 200.

The rarest is `one-ack-of-three`, which took 2,016 seeds.

## As the fleet grows

`sim --story within --faults crash --servers N --seconds 6 --seeds 0..4`, on commit 1670847, with
four shards a server. Traffic is for one worker in the ten seconds before players come, founding
included. Each figure is the median, then the worst.

| Servers | Crash to new owner, ms | Worst pause, ms | Datagrams a second | kB a second |
| --- | --- | --- | --- | --- |
| 8 | 275, 291 | 303, 311 | 230, 264 | 14, 15 |
| 20 | 278, 330 | 316, 387 | 279, 339 | 20, 23 |
| 50 | 268, 305 | 311, 324 | 314, 367 | 33, 35 |
| 100 | 272, 370 | 307, 319 | 330, 429 | 51, 56 |
| 200 | 264, 287 | 271, 306 | 339, 370 | 87, 89 |

Takeover time does not grow. Bytes do, because each rumour carries the whole fleet. At 200 servers
two of the four seeds failed for flapping: with two players a server, the balance moved one shard
four and six times. Two more runs failed one seed each for flapping, from founding too early and
from a herd of donors.

On commit 69f1bad the same command with 200 servers passed all four seeds. A crash took a median of
272 ms to a new owner, and 391 at worst. The worst pause was 412 ms. At the median an idle worker
sent 331 datagrams and 87 kB a second.

## The long run

`sim --seeds 0..100000 --most-failures 100` on commit 1670847 took 78 minutes of CPU.

| | |
| --- | --- |
| Seeds | 37,444 within, 50,092 beyond, 12,464 blackout |
| Simulated hours | 368 |
| States checked | 285,633,390 |
| Faults | 1,160,373, of which 301,549 just after a change of the map. Each of the 23 kinds 34,728 times or more |
| Restarts | 939,957 kept, 36,714 empty, 15,636 old, 36,789 damaged |
| Takeovers | 694,450 failovers, 469,004 handovers |
| Losses accepted | 57,967 |
| Single crash to new owner | median 263 ms, p99 419, worst 854 |
| A run's worst pause within the promise | median 241 ms, p99 689, worst 2,271 |
| **Seeds that failed** | **5**: the lost offline player, two pauses of 2.3 s, one needless stall, one flap |

All five have fixes, listed above but for the flap, which was the eager balance. With them, seeds
0..10000 failed once, on the false S1.

The same command was then run three more times, and the system was mended between them. No seed or check was loosened.

| Commit | Seeds that failed | Why |
| --- | --- | --- |
| `0eb512f` | 3 | Two flapped: a server that was cut off from its players gave up its exile for another's from seconds before. In one, a silent session outvoted four complaints, for 2.9 s |
| `bcd8ca3` | 2 | Every other server had been exiled in the last half minute, and the last fit one would not step aside. Its players waited, in one seed for good. Now the others come back |
| `f5cf720` | **0** | |

All five were in how a server learns that its players cannot reach it, the only part that must trust what clients say. None gave a wrong state.

| The clean run | |
| --- | --- |
| Simulated hours, states checked | 370; 268,818,914 |
| Takeovers | 678,669 failovers, 295,166 handovers |
| Faults | 1,162,944, of which 305,078 just after a change of the map |
| Of a process | crash 40,377; fading crash 40,947; bounce 42,550; pause 42,505; stop 45,684; drain 46,470; add 45,216 |
| Of the network | isolate 42,093; mute 42,519; deafen 42,762; one link 42,627; to players 37,456; from players 36,574; split 34,727; clog 36,349; gale 35,722 |
| Of the coordinator | cut 39,696; lagging watch 38,165; outage 37,918 |
| Of disks | stall 40,385; failure 42,803 |
| Of all at once | crash 150,038; stop 159,361 |
| Restarts | 937,974 kept, 36,749 empty, 15,610 old, 37,054 damaged |
| Single crash to new owner | median 263 ms, p99 403, worst 761 |
| A run's worst pause within the promise | median 262 ms, p99 662, worst 1,967 |

After the later work on speed and [its review](witness.md#a-review-of-the-work-on-speed), the same seeds ran again at `99d575f`.
**None failed:** 370 hours, 268,819,745 states, 1,163,433 faults, 678,817 failovers, and a worst pause within the promise of 1,775 ms.

**At `a68d523`, the last change of behaviour, none failed either:** 370 hours, 268,981,559 states, 1,163,851 faults, 680,904 failovers, and the same worst pause.
Those seeds never make a server short of time. So 10,000 more ran for each of `--story within` and `beyond`, with `--faults limp,limp,rush,crash,pause,isolate,drain,stop,disk-stall,one-link`.
None failed, and the worst pause within the promise was 1,698 ms. Earlier, those two faults had found [two old bugs](limping.md#the-simulator-then-found-an-older-bug).
