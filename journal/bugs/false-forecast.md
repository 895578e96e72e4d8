# `false-forecast`: a forecast that does not come true costs a correction

Mended. It broke S9. No confirmed state was wrong.

## How it showed

`puck-lab sim --seeds 7720178` broke S9 at about `5e75eec4`, while zones were flapping. A player just short of the door was corrected at ticks 625 and 646.
Its count of updates was 16 from tick 558 on, and it had no filler or command there. None of the 1,500 seeds from 7730000 broke S9.

## Cause

A replica [forecasts](../decisions/forecasts.md) from its own facts and its own copy of the state, and either may differ from the leader's. The client ignored a forecast only if it would move the present prediction.
Its next inputs could still meet the fact. When the leader's states showed no such fact, the client was corrected, although they had no news of the world.

The test shows that this alone is enough. The seed's record lacks forecasts, so which replica misled that client is not known.

## The options

A client that hears only a follower cannot tell two cases apart. In one the leader is dead, its successor will apply the fact, and W1 needs the client to predict with it.
In the other the leader lives and lacks the fact, and S9 needs the client to predict without it. So both hold only if the client waits, or if a forecast binds the leader. All but the last two options were judged on paper.

| Option | On paper |
| --- | --- |
| Ignore a forecast whose facts are older than the confirmed state's | A deletion leaves no revision, so states would need the position of the facts' log. It does not help if the leader is the one behind |
| Let a forecast excuse a correction | That weakens S9 |
| A leader steps no further than its facts are known to be current | Nobody could play while the store is away |
| The client passes a sealed forecast on with its inputs, and the leader obeys it | It needs a new field in Inputs. A cheat or a stale follower could bring back a deleted fact, which breaks W1 |
| Inputs name the position in the facts' log that they were predicted with, and the leader waits until it is that far | It mends only a leader that is behind. One that is ahead, past a deletion, never writes the fact. Nor does one whose player has left the region since the follower's copy |
| Send no forecasts | Built and dropped, as below |
| **The client waits at the first step that the forecast would change** | Built. It was first dropped on paper, for fear that low gravity would freeze every victim for the whole failover. But the wait begins only at the fact's date |

## The cure

A prediction now follows from the confirmed state and the inputs alone, so S9 holds whatever a forecast says. The protocol is the same.
The client tries each new input with and without the forecast. The first input for which the two differ is sent, but is not predicted, and no other is made until a state settles it.
That input cannot be refused instead: a game has already read its controls, and would lose a jump or a shot. Sending it also bounds the wait, since its reply settles the question.

The price is a pause, for just those players whom a correction would otherwise have moved. Before, a true forecast cost them nothing. In the node's tests every step feels the fact, at a round trip of 250 ms:

| Case | Of 70 moments of the put, those with a pause | Longest pause |
| --- | --- | --- |
| A kill, dated 500 ms ahead | 30 | 290 ms |
| A handover, likewise | 22 | 220 ms |
| A false forecast, under a leader that is 170 ms slow | | 420 ms, once |

Each further 10 ms of notice takes 10 ms off the pause. A longer outage lengthens it. The client makes up for a pause of up to 250 ms by running 2% fast, and for a longer one by asking for the missed inputs at once, as after a slow frame.

The first version left that leap to the ordinary pacing, which needs a round trip and 16 replies to see the need. After pauses of 1.4 to 1.8 s, two players then got 20 to 188 fillers. The client now counts the missed ticks itself, and gets none. An outage of 2 s, which makes a failover longer than T3 allows, cost the first version two corrections, and is not in the test.

## Sending no forecasts

That was built too, and the test below passed.

Its price was W1 across a change of leader. The node's tests put a door in each of 70 ticks around the fault, at a round trip of 250 ms:

| Dated ahead | A kill | A handover |
| --- | --- | --- |
| 500, 600 or 700 ms | Corrects | Corrects |
| 800 or 900 ms | Nobody moves | Nobody moves |

We had guessed that a handover would need only 500.

## Test

`a_forecast_of_a_fact_that_the_leader_lacks_corrects_nobody` and `a_door_that_is_put_in_a_slow_failover_moves_nobody`.
