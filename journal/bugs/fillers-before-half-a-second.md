# Fillers began after 0.3 s of silence

Mended. A client can be silent for half a second, as promised, before fillers begin.

## How it showed

Ten frames of 0.42 s each cost fillers and a correction, on loopback.

## Cause

The grace was 50 ticks of unspent credit, and a client kept 8 to 22 of them unspent on purpose. It also gave up on the ticks of any frame over 0.4 s.

## Fix

A session with just its head start of 15 unspent keeps up with real time, and S11 lets it trail by 50 more. So fillers begin beyond 65, and the client keeps 8 to 15 unspent. It makes up for a frame of up to 0.5 s.
The two promises meet at that very tick, and a sweep comes only every fifth. So a session that is within five of it is looked at in every tick.

A first attempt left the sweep alone, and had the client run five ticks ahead instead. The extra inputs at each login cost short trials T2.
Counting the grace from the last input was not tried: a cheat that sent one input now and then would trail by more than S11 allows.

## Tests

The node's `a_frame_of_less_than_half_a_second_costs_no_filler`, `fillers_wait_for_half_a_second_whenever_the_silence_begins` and `a_session_that_sends_no_input_never_trails_by_over_half_a_second`.

## Cost

A cheat can trail by 0.5 s, as S11 allows, where it could by 0.4 s. One that is heard but withholds its inputs is sent a state in each tick, as a player is. An older client may meet fillers after 0.43 s.

## The attack

A session that falls silent just after its login trails by 50 ticks at most, and so does a cheat that stays heard and withholds its inputs, wherever the sweep then is: `a_cheat_that_is_heard_but_sends_no_input_never_trails_by_over_half_a_second`.
The most that can be banked has not changed, nor has the checker of S7 and S11. A cheat that first spends its head start can stand still for 0.65 s, where it could for 0.55 s. For the first 0.15 s of that it is ahead of the clock, as S7 allows.
