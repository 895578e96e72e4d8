# Poor links, and a shortage on top of them

## The problem

Three things failed, and all on links that lose packets.

- `home_networks_lose_almost_no_input` passed only narrowly. Inputs were lost in chunks of 10, or of 36 to 50.
- `throttle-in-kill` collapsed in 2 runs of 11, for 7 to 8 s.
- Every `throttle-*-homes` run dropped 100 to 400 inputs, and some made a player log in again.

We printed every dropped input, with how long its link had held it. There were six causes.

## The causes, and the cure of each

| Cause | Cure |
| --- | --- |
| A client whose first states were lost made up inputs for the time that had passed, and those raced the owner's fillers. That lost one round trip of inputs | The client leaves such ticks *unplayed*: it predicts fillers, and asks the owner for them. `fill_before_login` went |
| The handshake's round trip was timed from the first request of a step. After two losses the client leapt too far, and then had to wait | Each answer repeats the clock of its request |
| The client took any gap between replies for a burst of losses. A failover looks the same, so a whole server's players repeated everything for 20 s, into a narrow link | The owner sees the packets' numbers, and says when three in a row are missing, unless it is overloaded or new. The client's guessing went |
| The client made up for a queue by running ahead, and had to wait when the queue drained | It takes the time that its round trips spent in queues off the spare |
| The longer grace ended whenever the overload level dipped, while inputs were still on their way | It lasts until the worker is calm, which takes 2 s and no CPU quota, for a player who has been heard within a second |
| The emulated link loses a number of packets, so a client that backs off draws each burst out. After 1 s it logged in again | On a link that loses bursts, a slowed client does not back off during a silence. A Challenge from the owner shows that the connection is still open. A client may be 235 inputs ahead, not 200, since the 2 s must leave room for a round trip |

## What we tried

Each run had four servers and 3,456 bundled sessions (2,880 for `lossy-throttle`) on a VM of its own, with a build that was not optimised across crates.

| Design | `throttle-*-homes`: runs with no input dropped | `lossy-throttle`: worst pause |
| --- | --- | --- |
| Bursts are believed only once an input has been lost; no probation | 3 of 9 | 2.0 to 2.2 s |
| The same, with every input in every packet during a silence, and no backing off | 10 of 11 | **Collapse** in 3 of 3 |
| The same, with only short packets during a silence | 6 of 11 | 1.9 to 2.1 s |
| **The owner tells of bursts; one packet in three is full during a silence** | 9 of 11, with 5 and 1 inputs in the others | 1.5 to 2.5 s |

The first design also cost each poor link one round trip at its first burst, which put a short run at 97.9% on time. So the probation stays: a new link repeats everything for 5 s.
`throttle-in-kill` did not collapse in 10 runs.

`lossy-throttle` can still pause one player of thousands for just over 2 s. Its links lose bursts of unbounded length, and the longest of a run, about 35 packets, lasts that long at a slowed client's rate.

## The check was wrong too

With all that mended, what remained were inputs lost just before the servers noticed the throttle, or seconds after it. A mobile link at 30 packets a second that loses ten in a row is silent for 330 ms,
which is all the grace that there is. That happens about twice a second among a thousand such players, with or without a throttle, and the lab put it down to whichever fault was near.

A throttle acts on a player only by delaying it or slowing it down. So the lab now reports apart, as `inputs_lost_to_bursts`, an input that was dropped within half a second of a burst on its own link,
if the player had been neither slowed down since it made the input nor held up for 100 ms. Everything else counts as before, and so does every input on a clean link. [A review](../test-reviews/fifth-check.md) found that too lax, and narrowed it.

[An independent check](../test-reviews/fifth-check.md) agreed that the old count was wrong, and found ours too lenient: it excused up to half of the drops that it planted. The burst must now last over 250 ms with its round trip,
and a silence or steady lateness of 100 ms counts as feeling the throttle.

**By that stricter count, T6 is still missed.** On six servers, 13 of 18 runs dropped from 2 to 13 inputs among millions, and two made one player log in again. Of those that we printed, most were a burst on a player whom the lab
saw held up while its owner saw no trouble of its own, often in the throttle's first second. A few, we think, were on links that had not yet been told of a burst when the owner became overloaded and stopped telling.

We thought of a longer grace instead. It would let a cheat hang in the air for longer, and no length would cover every burst.

The grace turned out to be shorter than promised. Since [that was mended](../bugs/throttle-homes-drops.md), the lab excuses nothing for a burst, and `inputs_lost_to_bursts` is gone.
