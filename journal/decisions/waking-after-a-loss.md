# Waking after a loss, and naming the lost commands

[A search](search-after-loss.md) left three flaws open around accepted losses and restores, and a test of restores failed now and then.

## Servers that wake into the old era

A takeover under an accepted loss fences nobody, so a leader and a follower that were frozen together can commit again when they wake.
In the node's tests, with the coordinator's news held back, they went on confirming commands and states.

We argued these options, and built only the last.

| Option | Why not |
| --- | --- |
| A lease from the coordinator | Play would stop with etcd |
| A lease from most servers | Two servers are enough to accept a loss, so three of five that wake together are a majority, and wrong |
| A lease from all servers but one | Members are never removed, so two retired servers would end it. It also needs heartbeats between all servers |
| Gossip the highest era | The news comes a round after the first wrong answer, and gossip that waited in a socket looks fresh |
| **After an absence, confirm nothing until the map is known to be current** | Chosen. It costs nothing in ordinary play |

An absence is 0.6 s without a round trip to any other server, which covers a freeze and a cut alike. A shard counts as stalled no sooner, so
`accept-loss` needs no wait of its own. The worker then writes a random number to the coordinator and waits to see it. Changes come in order, so
it has then seen all earlier ones. That needed nothing new from either back end.

If no answer comes in 1 s, it asks its peers for the sum of their shards' eras, and goes on once all that were up before the absence have answered and none is ahead.
The coordinator is asked first because servers that started during the absence may have carried the loss out, and the worker does not know them.

**What remains.** Servers that keep running and reach each other, but neither the coordinator nor those that took over, cannot tell that from an outage of
etcd, in which they must play on. We wrote that no design has both, which was [wrong](lease.md). So `accept-loss` tells the operator to stop them. A machine whose monotonic clock stands still while it is suspended
does not notice its absence. And a worker that wakes while etcd and another server are both down now waits for one of them.

## Which commands were lost

The servers that knew a lost command may all be gone, so only the backend can bring the list. Repeating every command was the old advice, but it
applies a command twice once its key is forgotten, and tells the backend nothing. A receipt's number alone does not do, since later commands take the lost ones' numbers.
Remembering every key would let a player grow without bound.

A loss cuts off only the end of an era's history. So a player now keeps, for each era, the receipt of the last command whose key it has forgotten:
any receipt of that era up to it has survived. Commands that were pending at a new era move away from their receipts, so their keys are kept.
`/v1/command-outcomes` answers from these, and [the API's guide](../../docs/reference/api.md#commands) gives its two limits.

## Two smaller ones

- A refused import made its player, because the player was brought into memory before the import was judged. It is now judged first.
- `restore` sometimes said "1 players are online" after the only player had left. It counted by gossip, which lags, and which includes a player whose time
  still runs for a second after a goodbye. The test waited for gossip to show nobody, but could be content with a zero from before the login. The same lag could hide
  a player who was online. `restore` now asks every leader, and the test waits out that second.

## What the simulator then found

With `--story beyond --faults disaster,restore`, 6 of the first 1,400 seeds left a shard unprotected for over 10 s. A build without these changes failed 3 in the same way.
Each that we looked at has 20 ms of jitter, on which a link drops most of a burst as overtaken, so a copy crawls. The kept keys had made some copies larger, so a key that is
listed anyway is now written only once. None of the 1,400 then failed in that way, but other changes came in at the same time, and copies on such links are still slow.

Seed 1265 then gave two states for an era's first tick. An export takes offline players from a scan, and lifts them to the present era. But a player may come into memory and
change while the scan is under way, and the era may change too. The export now prefers the player in memory. We found this by reading, and the seed passes with that change alone.
