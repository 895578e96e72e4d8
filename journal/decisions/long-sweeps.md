# What 100,000 seeds found

Sweeps of a few thousand seeds were clean. Each sweep of 100,000 found something, and any change to the system changes what a seed does, so the numbers below hold only for the commit that had them.

| Seeds | Symptom | Cause | Cure |
| --- | --- | --- | --- |
| 47949 | A new leader's assertion that its log is durable | A follower's state for a failed replay arrived after the candidate had proposed itself, and was logged | A candidate takes no state once it has proposed |
| 20881, 64683 | A shard never came back after an accepted loss | Its candidate had been told to drop a replica that was ahead of the best one left, and refused to go back. That rule protects acks, which an accepted loss has given up | It does not apply after a loss |
| 19744 | Not protected within 10 s on a lossy link | Both possible followers had been taken for stuck, and each was avoided for 5 s | With nobody else to pick, 2 s |
| 61110, 75659, 33654 | Flapping | Balance moved each shard again that had been forced to move | [A small difference is left alone](no-ejection-for-lateness.md#balance) |
| 43170 | "An offline player is gone" | A false alarm. An export's page ends before a player who cannot be replayed, and the simulator took it for the whole shard | It judges the page up to that player |
| 5663 | "A command was kept out for 2.1 s" | Two refusals of one key, in two separate disk stalls. We take it for a false alarm, but did not confirm that the command got in between them | The wait ends when the command is taken |

We first blamed the second row on a slow copy over a lossy link, because a seed with the same symptom had 10% loss. The one without any loss showed that it was stuck for ever.
The slow copy is real too, and is not mended: `--story beyond --faults disaster,restore,needless-loss --store outages --offline-players 200 --seeds 182` takes over 10 s to copy one shard, in datagrams of 612 bytes of which a tenth are lost.

A later sweep, of seeds from 200,000 at `d4e3587`, found four more. The last three [have since been mended](flap-damping.md):

- **288560 breaks S7, and is the checker's mistake.** The servers' own accounts never had more than 240 ticks in the bank. They stepped tick 408 two seconds before the time at which the checker believes its input was sent.
  The run has a cheat who sends several payloads for one tick, and the search took a later payload that leads to the same state. That has [since been confirmed and mended](told-imports.md#seed-288560).
- **217735 and 266154 keep a command out for just over 2 s.** In both, one server is cut off from the store within 70 ms of the end of an outage for all. It takes the cut for that outage, and waits 4 s before it hands over.
- **248123 flaps.** A cheat that was alone on its worker complained of each leader in turn.

At `065db15`, seeds 0 to 100,799 and 5009529 broke no promise. Seed 67572 tripped the guard against flapping, for the same cause as 248123.

At `9b81fc7`, seeds 0 to 101,999 and 5009529 broke no safety promise. Seed 60511 breaks T3, [during an outage of all of etcd](four-seeds.md).

The first cure has no test of its own, since its seed no longer reaches it. The second has `a_salvage_takes_a_replica_that_is_behind_one_which_its_candidate_has_dropped`.
