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

