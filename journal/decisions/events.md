# Events are a queue of the shard's

## The problem

A backend could learn of a plate only from the feed. At its default rate that saw 50 of 60 crossings of a plate of half a metre. A counter in the state was exact, but polling the states took 12.8 MB/s for 500 players.

## The options

| | A ring in the state, until it is acknowledged | A queue in the shard (built) |
| --- | --- | --- |
| The backend is away for a minute | Each player loses all but a ring's worth | A shard keeps 4,096 |
| The player leaves first | It must stay in memory, or its events go unseen into the store | Nothing to do |
| The state needs room for | Every event that may be unacknowledged | One step's |
| An acknowledgement | Names each player | Is one number for each shard |
| A patch | Must migrate the ring | Leaves each event with its version |

Only the second was built. The state still has a small ring, because a step can write nowhere else.

## Keeping an event with its step

A takeover may keep any prefix of the log. Logging the step by its result, with the event inside, would have been atomic, but costs a whole state for each event. So the event is an entry of its own, just *before* its step.
No log then has the step without the event. A new epoch's first entry takes back any event at the end whose step never came.

An event is named by its player, its tick and its place in that step. Ticks never repeat, whereas a count in the state starts again if a migration or a restore resets it.

A cursor names its era, and acknowledges nothing in another, since that may have gone on from an older copy and counted other events. The price is a repeat after each restart of the cluster.

## What went wrong

After an accepted loss, a deposed leader's copy gave out events that had never been saved. The outside check found 63 with the name of an event that the backend had had, but other contents, and 8 out of order.
The simulator's judge had been written to excuse just that after a loss, which was the real mistake. The log does not say how far it was committed, so a salvaged copy now drops all its events, and the judge excuses nothing.

## Commands that expire

The plan was to log the expiry with the command, and make `expired` an outcome. But a receipt promises a tick, and restores and outcomes rest on that. So the expiry is judged once, as the leader takes the command:
it must be in time, and its player online. S11 then applies it within the grace. No stored format changed.

## 50,000 commands a second

At that rate the server that took the batches made its own players late. In the trial, one core has its worker (55%), its API (35%) and its translator (5%).
Each row is one run on a crowded machine, so only the last step is beyond the noise. [The report](../../reports/world.md) has the runs that count.

| Change, each on top of the last | On time at the worst server | A batch, p50 and p99 |
| --- | --- | --- |
| Replicas count a player's recent commands by bisection (development build) | 98.4% | 105 and 2,200 ms, at only 50,226 a second |
| A batch wakes the API once, and a pass takes 128 requests, not 32 (development build) | 84.4% | 14 and 104 ms |
| A command's JSON stays text until the translator reads it | 88.3% | 12 and 127 ms |
| The same, with the API's threads at niceness 5 | 98.5% | Its server was killed |
| A key is sought in a list of one byte for each command. The search had been 9% of a worker | 95.5% | Its server was killed |
| The same, at niceness 5 | 99.2% | 14 and 134 ms |
| Batches alone run on one thread at niceness 10 | 99.9% | 18 and 173 ms |

A wrong guess was that wake-ups and JSON trees were most of the API's 6 µs for a command: it hardly fell. What mattered was who gets the core.
The rest of the API keeps its priority, since tokens and views have limits of their own.

The reader of events was the next cost. While events flow it asks every shard again at once, which took a tenth of the same core at the worker's priority. Its larger requests now go to the thread for batches too.
With three servers, 1,000 players and 55,000 commands a second, in turn:

| | Before | After |
| --- | --- | --- |
| The worker's wait for its core | 20, 15, 19% | 12, 13, 13% |
| The API at the worker's priority | 20, 17, 18% | 7, 9, 8% |
| An event's age at the median | 9, 9, 9 ms | 7, 8, 11 ms |

The core's whole load did not fall. A command still costs that server 4 to 5 µs, with a flat profile.

When the lab killed the server of the API, the reader of events waited 16 s for it, and shards dropped events, which they reported. `AdminClient::events` now waits 5.
