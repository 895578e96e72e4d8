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

None has been tried.

| Option | On paper |
| --- | --- |
| Ignore a forecast whose facts are older than the confirmed state's | A deletion leaves no revision, so states would need the position of the facts' log. It does not help if the leader is the one behind |
| Let a forecast excuse a correction | That weakens S9 |
| Send no forecasts | W1 then fails at a failover |

## Test

`a_forecast_of_a_fact_that_the_leader_lacks_corrects_nobody` is expected to fail.
