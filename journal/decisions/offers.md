# Offers: the view server's half of contact

**The problem.** Sessions are sharded by ID, so two players who stand side by side have different owners, and only a view server knows that they are near.
It must tell each solid player's owner of the bodies around that player, twenty times a second. In the model of contact, 40 ms more delay on that way nearly tripled pass-throughs.

## The way back

| Option | Verdict |
| --- | --- |
| On the view server's next request for a frame, as the design had it | Not built. That request leaves as soon as the last frame has come, which is before the snapshot exists. So offers would wait for the one after, 50 ms later |
| The same, with that request held back until the offers are made | Not built. Gathering frames may take 20 ms, and the snapshot and the offers come on top. A request that misses the next round halves the rate of the feed, for views and rewinds too |
| UDP, straight to each worker | Not built. It needs keys, packets, pacing and a detour of its own. HTTP has all four |
| **A request of their own, as soon as every thread has made its share** | One more request for each server and round, and none in a game without contact. It takes the frames' detour |

Each server has one such request in flight at most. Newer offers replace those that wait, so nothing queues for a dead server.

## Whom a server believes

The position in an offer is the view server's own word, so it cannot show that the sender has the player's tile. A server goes by its own last read of that player instead.
It indexes that read when the round's first offer comes. The same entry says which worker has the player, so a worker that is stuck is queued nothing.
An offer that was made from a state over half a second old is dropped: the owner dates it as new, so one from a view server that was frozen would put every body back.

## What the design had not foreseen

- **A view's search gives up among hidden players,** and later views go on beyond them. An offer has no later: 1,600 cloaked friends, or players of other instances, would have opened a wall. So its search never gives up.
  The price is quadratic in a stack of instances, and is in the table below. After 25 ms, a round takes turns with the views.
- **A view server that has just got a tile knows only some shards.** Its first offer could lack the guards, and would replace the dead server's last one, which has them. It now waits for all shards, for up to 400 ms.
- **An offer lasts 1.5 s unless another replaces it.** A player who is left alone gets three empty ones. So does each newcomer to a view server, which cannot know what the last one sent.
- **Ties in rank went by the order of the search.** A test against brute force found that among 900 players. They now go by ID.

## Hockey, and not Puck

Contact adds a field to the state and one to the input. Puck is the template of every new game, its input is spelled out in C and C#, and the samples of stored data that every later build must open are Puck's.
So the example is a second small game. Its guards hold a doorway on the corner of four tiles.

## Figures

`crates/view/examples/offer_cost.rs` times rounds with no network and no watchdog. These are medians of 100 rounds on four cores of a shared machine, with the three versions in turn, three times.

| 10,000 in a square of 100 m | A round on four threads, ms | All threads together |
| --- | --- | --- |
| As first written | 19.2 to 20.0 | 69 to 75 |
| The fence's side from a table, one root for its radius, and keys of one word. The search also lost its branches meanwhile | 16.9 to 17.6 | 61 to 63 |
| Ranks in floats, and the fence clamped once for each side | 14.6 to 14.7 | 50 to 54 |

The first guess was that roots were the cost. It was clamps: they compiled to branches that could not be predicted, and each held up a division.
The aim was 10 ms on six cores. At 52 ms for all threads that would be about 9, but it was not measured on six. The snapshot comes before that, and takes 2.8 ms on one thread.
About a third of what is left is the search. An offer has 212 bytes, and its server takes 0.8 µs to read and judge it.

| One run each | A round on four threads, ms |
| --- | --- |
| 200 in 14 m | 0.7 |
| 50,000 in 5 km | 12 |
| 10,000 in 100 m, in 100 instances that are hidden from each other | 21 |
| 10,000 in 20 m, in 1,000 such instances | 199 |

The last is the price of a search that never gives up. Instances that lie apart in the world cost nothing. An index by `visibility` would mend it, but the engine cannot know which bits mean an instance.

## The trials

`cargo xtask trials contact` plays Hockey on four servers and two view servers. [The manual](../../docs/reference/performance.md#contact) has the figures.

- Against honest attackers, the deepest was 693 mm short of the guards' line in every run. That is where a disc of 800 mm rests between two guards, so nobody sank in at all, with kills or without.
- The gate is 2.4 m wide, where the model's was 3 m, and it jams: 33 of 200 got through in one run, and 3 in the other. The likely cause is that bots press straight on and never step aside, but the fence was not ruled out.
  A jammed crowd moves little, so its corrections may be fewer than those of one that flows.
- Seven who dodge in a brawl were corrected 1.25 times a second each. No aim covers that, but it is what players will feel most.
- Not measured: the capacity with 30% of the players in contact. Hockey's bots are all solid and play in one square, and the question needs a quiet machine.
