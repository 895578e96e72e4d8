# Followers tell of facts while no leader can

## The problem

W1 says that a fact which is dated 500 ms ahead moves no honest player's prediction, at a round trip of up to 250 ms. A door that was put just as a server died moved 3 of that server's 863 players.

A client predicts half a round trip ahead of its server, and hears half a round trip late. So the news must leave the cluster within 250 ms of being dated, less the lead of the player's clock.
A failover takes 280 to 380 ms. No speed of the new leader's can meet that, and the promise had been weakened to "healthy" players instead.

## The options

| Option | Verdict |
| --- | --- |
| Suspect a leader sooner | It would take under 100 ms, and every hiccup would be a failover |
| The client stops predicting 500 ms after its last state | Keeps the letter of W1 by freezing every victim at every failover |
| A follower answers the client's probes with the facts | At 250 ms the first probe arrives 370 ms after the kill |
| View servers carry facts | Many games have none |
| Followers always send new facts | Three times the packets at each change, and the game's code on followers all the time |
| **Every replica sends them, but only while the leader is silent or new** | Built. It costs a healthy cluster one look at a link for each shard and tick |

The others were dropped on paper. A **forecast** is a Notice with the facts that a session's next step will know. It confirms nothing, so no safety promise rests on it.
It is repeated every 25 ms, and the sender remembers nothing of any client. A NAT lets the repeats through once the client has probed that follower, which is in time.

A follower needs the player's position, which took two changes on the leader, both only in games with facts:

- It logs a whole state every 2 s at least, where it might have waited 5. The guide already asks for regions that are larger by 2.5 s of travel.
- It calls `position` after each step too. Otherwise a state on which that call crashes would end the leader, and both followers 50 ms later, against S12.

## What went wrong

The first client applied every forecast, counted any jump as a correction, and dropped the forecast at the next state. The check of the promises broke S9 22 times in one of three runs of `all-links-lossy`.
There the leader is only slow, so it goes on confirming steps that it made before it knew. One late fact could then cause three jumps.
The second ignored a forecast that would move the prediction, and used any other until a state had so high a revision. That still broke S9 when [a forecast was false](../bugs/false-forecast.md).
Now the client never predicts with a forecast. It waits for a state at the first step that the forecast would change.

## The 50 ms

W1 had also gained "give or take 50 ms", because a player's time could slip by five ticks before it was set. Those ticks are now given beforehand: the time is set 60 ms later, which S7's 250 ms have room for.
That takes 60 ms from a fact's notice. With 50, the check saw 1.3% of states trail by more than the grace in one run, since it counts fractions of a tick.
Filling sooner by the slip would have displaced inputs that are under half a second late.

## Tests

The node's `forecasts` put a door in each of 70 ticks around a kill, and around a handover, at a round trip of 250 ms. [The report](../../reports/world.md) has the trials.
