# 100,000 seeds after the rule of seals

Seeds 3,000,000 to 3,099,999 ran on `e9ad2c6d`, with old disks, an old coordinator and an old store among the default faults. They took about four core-hours. **Eleven failed.**
Each was traced, and run again on that commit with only the change below.

| Seeds | Said | Cause | Change |
| --- | --- | --- | --- |
| 3005997 | A shard moved for ever | **The node.** The candidate had once held two uncommitted bytes more than the best replica, and had dropped them. It refused every snapshot as a step back, and its news of copying kept anybody from displacing it | A candidate compares a snapshot only with what it holds. That replaces the exception for an operator's word. There is no test but the seed, which means something else on later commits |
| 3050768 | A tick had two states | **The simulator.** Its operator wrote a restore's era straight into an old coordinator that nobody had vouched for. A deposed leader took the new version for the failure of its last proposal, and committed without the joint quorum. A real restore goes through a server, which drops every proposal while it is in doubt | The simulated operator does not restore, or accept a store's loss, on an old coordinator |
| 3030911, 3060016, 3083685 | A client crossed a loss untold | **The checker.** After any accepted loss it gave up the search for unseen steps early, and called the era a break. With the full budget it finds the steps | The small budget is only for an era that follows a loss of that shard |
| 3043856, 3098151 | The same | **The checker.** The client had seen only tick 0, and the player's other client was told | [Already excused](../test-reviews/twenty-sixth-check.md) |
| 3021453 | A false receipt | **The checker.** It guessed a command's place in a salvaged copy from a receipt of an earlier salvage. Nobody was given a false one | Such a receipt is no place |
| 3050227, 3077648, 3082552 | A state could not be judged | **The checker.** Its search for the unseen steps before a new era ran out. Two needed 8 and 12 million tries. The third had only 13 steps, but inputs and fillers took turns, and 1,500 million tries were too few | Short paths are searched first, and the budget is 20 million |

The second row shows what the doubt protects: any write to an old coordinator can be taken for an answer.

## The second sweep

Seeds 6,000,000 to 6,099,999 ran on `031d12f4`, which also draws zones' faults and patches. **Four failed,** none with a fork or a lost state.

| Seed | Said | Cause |
| --- | --- | --- |
| 6086737 | Nobody could be read back | Our change above. The members had vouched by themselves, and the simulated operator still refused to accept the store's loss. It now refuses only while no server is sure. It passes now |
| 6069731 | S11: a command was kept out for 2.2 s | **The simulator.** That seed no longer shows it, so we traced 9017179, the only one of 40,000 of the story `within` on `6870e8e3` that did. The backend was refused in a store's outage, sent its next try to a frozen server, and waited 3.1 s for the answer. Its next try but one met a read that timed out. The judge now leaves out such a wait, beyond the 700 ms after which a real backend asks another server |
| 6050729 | A state could not be judged | **The checker.** The era had 22 unseen steps, inputs and fillers mixed, and only paths of up to 16 were searched apart. With 24, 32 and 64 too, it finds legal steps to that very state |
| 6090588 | A shard had six takeovers | Not traced. It may be [`lossy-zone-flaps`](../bugs/lossy-zone-flaps.md) |

Of seeds 8,000,000 to 8,002,499 on `4f40b203`, 8002400 broke S10. A cheat's copy was salvaged from a deposed leader, and the checker could not replay the place that a command had there.
That was **the checker's** fault. The cheat had sent two payloads for three of the copy's ticks, and the replay tried only all first ones, or all second ones. With mixes, it reaches the very state.

Seed 4701511, on `2c512e43` with six neighbours, said that a nonce was used again. A debugger showed that the two packets had different keys. An old connection's last state had followed the next Welcome,
because a login cancelled it by slot, and the player had been evicted meanwhile. It is now cancelled by the player's ID.

Seed 285 of `--story within --faults zone-cut,zone-crash --servers 4` broke S11 on `8ac5c2fe`, and [has been mended](zones-at-peak.md#a-dead-zones-workers-were-tried-in-turn).

## The third sweep

Seeds 11,000,000 to 11,049,999 ran on `8ac5c2fe`, and none failed. **The other half did not finish.** One of the next 10,000 had spent minutes in the game's step when we stopped it.
An earlier sweep, on `f2ee4eb5`, was ended by mistake before it had reported.

We suspected the checker's replay of mixed payloads, and were wrong. In seeds 11050057 and 11055051, a player's way into a resumed era had more than 64 unseen steps. The checker spent 40 million steps on shorter paths first,
and did so again for each read of that player. It now tries plain paths of any length first. No search was taken away.

## The fourth sweep

Seeds 12,000,000 to 12,099,999 ran on `ae9fd898`. **Four failed.** All 72 planted bugs had been caught on `853b1be4`.

| Seed | Said |
| --- | --- |
| 12083138 | S1: a server of shard 0 spoke as an operator |
| 12083575, 12095560 | S5: one state had too many paths to be replayed |
| 12098470 | T3: a shard whose three servers had all restarted stayed stalled |

**12083138 was a real fault.** An heir whose watch lagged heard of its own claim from a peer, and took that claim's version. The coordinator was restored, and the operator's `accept-loss` got the same version.
The heir ignored that write as known, and its next proposal would have passed the compare and erased the era. Now the operator's word is written twice before the coordinator is vouched for. A peer's news puts a worker one version ahead at most, so no worker holds the second.
Two tries had proposals go by the last version that the coordinator itself had told. Both failed the test of a lone follower that can write to the coordinator but not hear it, which must propose on a peer's word. I first blamed the clients' routes, wrongly.
Counting hearsay among the writes that a server has seen would work, but needs a path from each worker to the roll call.

**12098470 was the simulated operator's fault** ([the review](../test-reviews/moved-leader.md)). In the other two the judge's search gives up, so one state in each stays unjudged.

## The fifth and sixth sweeps

Of seeds 14,000,000 to 14,099,999, on `3ce2013d`, five failed. Two were [`told-only-once`](../bugs/told-only-once.md), and two [`too-many-paths`](../bugs/too-many-paths.md).
In 14025436 the judge cut its search short for a loss that began only a later era. All five now pass. 35,000 seeds from 15,000,000 passed on `24942535`, and all 72 planted bugs were caught on `8de1ad52`.

The sixth sweep began at 16,000,000, on `a7795d45`. It was stopped after 70,000 seeds, of which none broke a promise of safety. In 16034463 an honest player paused for 2.5 s, which is not traced.

## The rule's size

The commits of the rule and its mends took about 170 lines out of `crates/node/src` and `crates/server/src`. The largest were the disks (-780), the eras (+360), vouching (+217) and the store (-151).
