# `planned-move-drops-inputs`: a drain drops distant players' inputs

Mended. A tester, a model, found it with real servers. One drain cost players at 600 and 800 ms about 15 and 35 inputs each. `5205a21d` lost none.

## Cause

The mend of [`handover-stops-idle-time`](handover-stops-idle-time.md) took away a new leader's hold on fillers. A round trip of inputs is on its way to the old leader, which drops them, and their repeats came after the grace.

## Fix

To the new leader, a distant player is as silent as one that withholds its inputs. The old leader can tell them apart. So with each offer it names the players who are sending, and have over 250 ms unconfirmed. The new one holds only their fillers back.

| Also considered | Why not |
| --- | --- |
| Hold the fillers of all whose last step was an input | A near player who fell silent at the move would trail by 1.5 s |
| The old leader passes inputs on | It may have stopped, and nobody takes those that come during the move |
| A hold of one round trip. This was tried | Players at 1.6 and 2 s lost 400 inputs. A client may have only 235 unconfirmed, so it stops making them, and then lags |
| A hold of two, and a leap as soon as the client has room. This was tried | At 2 s, 98 were lost. The pause comes again in each round trip, shorter by what the window has to spare |

So the leap stays, and the hold lasts until that pause has died away: 0.8 s at 450 ms, and 14 s at 2 s.

## What is left

A client can pose as distant, by confirming late. Its own time then trails by up to 2.3 s after a planned move, as when its owner is in trouble. Slots that are 256 apart share an entry, so in a large shard a near player may get a distant one's hold.

## Test

`a_planned_move_costs_no_input_on_a_round_trip_of_up_to_two_seconds_and_stops_no_idle_time`.

## Cost

A new message between servers, of up to 256 bytes, which is sent only if a player is distant.
