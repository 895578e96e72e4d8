# `ten-logins-a-second`: an empty worker whose links lag lets almost nobody in

Open, if every round trip between the servers takes over 100 ms longer than usual. It is mended for shorter delays. It may be the reason why 406 of [a million on twenty servers](../decisions/million-with-spares.md#a-million-on-twenty) got no answer when they were read back. That run did not record whose they were, so this is not proved.

## What that run's report shows

- The read-back was not a million logins at once, as we had written. Each generator thread keeps 110 under way, and begins another as one ends. So a slow worker's players soon hold all of a thread's places.
- All 406 were of the population that is read first. So they were not half of one shard, which would have had some of each population.

The lab's report now has `slow_read_backs`: for each shard, how many took 5 s or had no answer, when, and what one client sent and last heard.

## Cause

Behind a full link, a worker begins only so many logins in each 100 ms, and tells the rest to ask again in 1.5 s. That number was a sixty-fourth of its players, rounded up, since their inputs showed what the link carries.
After a mass logout it was 1. Any delay of 10 ms more than usual on all links looks like a full one, and a delay that is not of our making does not end when we send less. So the worker let in ten a second. It refused nobody, and a client was put off again and again.

## The mend

The number now also grows by a quarter after each interval that has used it up. It halves, down to the old number, if the queue is over 100 ms long, a policer is overrun, or the players' time is being slowed. Time that is slowed for players who send next to nothing does not count.

3,000 players left four servers and came back, in the node's test cluster. These were still out after 15 s:

| Each datagram between servers was held for | Before | **Growth only while the delay is under 100 ms** | Growth at any delay |
| --- | --- | --- | --- |
| 10 to 20 ms; each player leaves once it has a state | 592 | 0 | 0 |
| 20 to 30 ms, the same | 2,412 | 0 | 0 |
| 80 to 90 ms, the same | 2,416 | 1,156 | 0 |
| 20 to 30 ms; they stay | 2,408 | 0 | 0 |
| 80 to 90 ms, the same | 2,417 | 2,417 | 0 |

In the story `overload`, a crowd of six times capacity passed 8 seeds of 8 with each of the three, behind a queue, a policer and a queue between the servers.
So we first chose the last, and guessed that a link which is really full would stall the shards in time to end the growth. Larger crowds behind a queue showed that to be wrong. These seeds of 0 to 3 failed:

| Times capacity | Before | **Under 100 ms** | At any delay |
| --- | --- | --- | --- |
| 8 | none | none | 3 broke T8 |
| 10 | 2 left sessions unread | none | 2 broke T8 |
| 12 | 4 left 29 to 145 of 1,920 sessions unread | none | 4 broke T8 |

At ten times, behind a policer and behind a queue between the servers, both the old and the chosen rule passed all four.
A cure for longer delays must tell a long path from a long queue, which takes the links 15 s today.

We judged one other option on paper: to go by the most players that the worker has lately served. That is far too many when a link has just narrowed, and none after a restart.

We also suspected the store's client, whose batch of reads fails whole after 1 s. But a batch is already cut to the 100 rows or so that fill a page.
Real servers on four crowded cores did not show the fault: all 56,278 who had got in were read back within 5 s each.

## On a fleet

With growth at any delay, which we did not keep, one more run of a million on twenty read everybody back. 539 read-backs, in 77 shards, took 5 s or more, all within about 12 s of the end of play. That is one run, on other machines.

It does not prove the cause. Of the eleven stories that we read, ten were at one server, and only one had been put off. The others sent about 30 requests and heard little but challenges. So that server dropped requests, or its shards were stalled, for some seconds. On a worse machine that could last 15 s too, and it is not traced.

## Tests

Two are in `crates/node/tests/behaviour/storms.rs`. The one with the long delay is expected to fail. The simulator's is `a_crowd_of_twelve_times_capacity_neither_stops_play_nor_is_kept_out`.
