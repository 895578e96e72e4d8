# `false-forecast`: a forecast that does not come true costs a correction

Open. It breaks S9. No confirmed state is wrong.

## How it showed

`puck-lab sim --seeds 7720178` broke S9 at about `5e75eec4`, while zones were flapping. A player just short of the door was corrected at ticks 625 and 646.
Its count of updates was 16 from tick 558 on, and it had no filler or command there. None of the 1,500 seeds from 7730000 broke S9.

## Cause

A replica [forecasts](../decisions/forecasts.md) from its own facts and its own copy of the state, and either may differ from the leader's. The client ignores a forecast only if it would move the present prediction.
Its next inputs may still meet the fact. When the leader's states show no such fact, the client is corrected, although they have no news of the world.

The test shows that this alone is enough. The seed's record lacks forecasts, so which replica misled that client is not known.

## The options

A client that hears only a follower cannot tell two cases apart. In one the leader is dead, its successor will apply the fact, and W1 needs the client to predict with it.
In the other the leader lives and lacks the fact, and S9 needs the client to predict without it. So both hold only if the client waits, or if a forecast binds the leader. All but the last option were judged on paper.

| Option | On paper |
| --- | --- |
| Ignore a forecast whose facts are older than the confirmed state's | A deletion leaves no revision, so states would need the position of the facts' log. It does not help if the leader is the one behind |
| Let a forecast excuse a correction | That weakens S9 |
| The client makes no input whose step the forecast would change, until a state settles it | Keeps the letter of both. But a fact such as low gravity then freezes every victim for the whole failover, which is worse than one smoothed jump |
| A leader steps no further than its facts are known to be current | Nobody could play while the store is away |
| The client passes a sealed forecast on with its inputs, and the leader obeys it | Could keep both. It needs a new field in Inputs, and a rule against cheats and stale followers who bring back old facts |
| Send no forecasts | Built, as below |

## A cure that is not merged

The branch `forecast-held` removes forecasts. It deletes a Notice, and was ready only after the protocol had been frozen. There the test below passes, and so does seed 7720178, though its traffic changes too.
Leave out that branch's two commits on covered updates, which are [a faulty draft](covered-updates.md).

The price is W1 across a change of leader. The node's tests put a door in each of 70 ticks around the fault, at a round trip of 250 ms:

| Dated ahead | A kill | A handover |
| --- | --- | --- |
| 500, 600 or 700 ms | Corrects | Corrects |
| 800 or 900 ms | Nobody moves | Nobody moves |

We had guessed that a handover would need only 500.

## Test

`a_forecast_of_a_fact_that_the_leader_lacks_corrects_nobody` is expected to fail.
