# Four seeds of 100,800

A sweep of the default seeds at `79fe349` failed four. Three were false alarms. The fourth was real, and [has since been mended](../bugs/handover-in-outage.md).

## Copies that the network made

Seeds 5506 and 39062 broke S8: a stranger sent 200 bytes and got 204. The record shows three answers of 68 bytes, two of them alike in every byte, though each answer has a random nonce.
The simulated network had doubled the request, the server had answered both, and the network had doubled one answer. So the server took in 400 bytes and sent 136.
Answers had just grown from 66 bytes, at which three copies still fitted.

| Option | Why not, or why |
| --- | --- |
| Pad the request further | It would cost every login, to hide a miscount |
| Ignore a packet that is like an earlier one | A Reset has no nonce, so a server that sent one many times would pass |
| Credit the stranger with the network's copy of its request | True, but laxer than before |
| **Give a stranger only the first copy of each datagram** | Chosen. Every byte that a server sends counts as before |

A test doubles every datagram, and failed before. A new planted bug has the server itself send three answers, and is caught as S8.

## A copy with a cheat's first payloads

Seed 45755 broke S10 with a receipt for tick 56. A deposed leader had applied that command, its successor had not, and after an accepted loss the deposed leader's copy was salvaged. So the receipt was true,
and the checker [has to rebuild that copy](told-imports.md) to believe it. It failed, because the player was a cheat who later sent other payloads for the same ticks, and the search always preferred those.
It now tries both the payloads that the successor applied and their rivals. One of the two must still give every byte of the state, and a test shows that a payload which nobody sent is rejected.

## A handover that an outage of etcd holds up

In seed 60511 a player paused for 2.88 s, which breaks T3. The balancer was moving its shard. The coordinator named the new leader at 6.149 s, and went away for 2.84 s at 6.151 s, before the new leader had heard.
The old leader was fenced by then. Nothing was lost, and damping, poor links and the lease had no part in it.

The gap is wider than this seed. Every handover needs the coordinator from its claim until the news of its naming, which was over 40 ms here, and an outage that begins in between stops that shard for as long as it lasts.
The simulator seldom shows it, since it keeps an outage under 700 ms if the map holds a claim. Here the claim had just gone.

| Option | Why not |
| --- | --- |
| Keep the outage short until the new leader has heard, too | The seed would pass, and the player would wait as long as before |
| Have a follower that has heard pass the news on | It helps only if one has |
| Let the old leader go on | It cannot know whether the naming was written |
| Let the candidate lead before it hears, and commit only what the old leader also holds | We think that this is the cure, since a takeover from either replica set would then find every entry. Built later |

The last changes the rule for commits, the route that clients and relays follow, and [the argument for a new leader's lease](lease.md#a-worker-that-leads-nothing), which rests on the naming.
It also needs the old leader to serve until it is fenced, and not only until it sees the claim. A mistake there would give a wrong answer, where today's gap costs only time, so it needs a sweep and a review of its own.

## Three more, in the story of a shortage

A sweep of 100,800 seeds of `--story shortage` at `7caa0e9` broke T6 three times. We suspected the sooner suspicion, admission, the client's pace and the lease. The traces point to balance instead.

**Seed 20695 is mended.** After a crash, one worker had 13 players in 4 shards and was 99% busy. Its follower had 5 players in 7 shards. No shard moved for 5 s, because each shard counted as one more player,
even in a cluster that is in use. Now only players count there, as the guide always said, and an empty shard stays where it is. It costs more moves among so few players: 1,882 in 300 seeds, where there were 1,472.

**Seeds 5158 and 20300 are not mended.** They pass now, but only because that change gives every such run another course. In both, all servers were throttled, one crashed, and an heir slowed its players down.
That relieved three of the other four so much that they were truly calm, and the heir handed them a shard. It cannot tell this from a shortage that has hit only itself and one more, in which it should do just that.

| Option | Why not |
| --- | --- |
| Wait 2 s after a CPU quota, as after a queue | In 5158 they had waited 2 s. A longer shortage outlasts any wait, and a noisy machine might never be calm |
| Count the worker itself among those that are not calm | Two overloaded heirs among five servers would then keep each other from ever giving a shard away |

Neither was measured. After the change, 3,000 seeds of this story passed, which says nothing about a failure that takes 50,000.
