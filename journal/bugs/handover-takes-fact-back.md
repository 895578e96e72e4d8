# `handover-takes-fact-back`: a shard's heir put an old value back into saved states

Mended. A tester, a model, counted a fact upwards while players came and went, so that shards moved. With no fault at all, confirmed steps knew a lower value than earlier ones had.

## The cause

The server that makes a change tells its workers at once, and the others poll every 25 ms. A handover can be quicker. The heir compared each state with its own index, and replaced whatever that lacked.

## The fix

A shard's log now says how far it has read the facts. A leader logs `FactsRead` before the first step that goes by a later index, and snapshots carry that position.
`Env::facts_as_of` is the only way to the index, for steps and forecasts alike, and it gives none that is behind the shard. That holds for deletions, for any heir, and for a player who has been offline meanwhile.

A candidate that is behind has its server read the store at once, and waits for up to 400 ms. So after an ordinary handover, no step goes without its facts.
After that it leads, and its players keep what they know until the server has caught up. The server also takes the shard's position as known. So a store that has lost a change which players have seen is in doubt, even if the backend never got its answer.

## Not chosen

| Option | Why not |
| --- | --- |
| Leave alone a slot whose revision is beyond the index | A deletion leaves nothing in the state |
| Only [give witnesses the change](fact-without-witnesses.md) | Any server can be the heir, and players learn a change before it is confirmed |
| Wait without limit | The only other copy may be in a store that is away, and players must play on within 2 s |

## Cost

Each change of facts adds 11 bytes to the log of each shard that has players. A handover may wait for one read of the store, and a failover for 400 ms if no running server has the change.
A game without surroundings runs none of this. Earlier builds cannot read the new entry, or a snapshot that has the position.

## Tests

The node's `facts_order` gives only the leader a change, so its three tests fail every time without the fix. The simulator's checker and the judge of the promises now fail a player who goes back. The forgeries `earlier-fact` and `revived-fact` show that of the judge.
