# `large-inputs-on-poor-links`: large inputs are lost on a link that reorders and loses bursts

Open. It costs unconfirmed inputs and corrections, and no run had a wrong state.

## How it showed

`home-networks` was played with the heavy game, to [test an MTU of 1,280](parts.md#runs). Its mobile players had 84% of their inputs on time, and lost 6% to fillers. That fails T1, T3 and T4 for the run.
The MTU is not the cause. No datagram was too large, and `f130a716` with no limit did the same: 84.4% on time, and 6.8% lost. Ten of these inputs fit a packet of 1,200 bytes, as ten did one of 1,232.

With 40 players, a round trip of 160 ms, 15 ms of jitter and 5% lost in bursts of 2 to 10, the heavy game lost 2,463 of 35,827 inputs. Skyreach lost none. That was one run of each.

## Cause

This is from reading the code, and was not traced.

Skyreach's client repeats every unconfirmed input in every packet on such a link, so any packet that arrives makes up for all before it. Here a packet holds 10 inputs, and about 20 are unconfirmed.
A burst then leaves a gap, and the owner steps nothing beyond a gap. The client hears of it a round trip later, goes back, and [moves on by half a packet at a time](bug-large-inputs-starve.md).
Each input is then in only two packets, 10 ms apart. The owner drops a packet that another has overtaken, so with this jitter a new gap is likely before the client has caught up. After a few such round trips, fillers take the ticks.

## What would mend it

Neither was built.

- The owner could accept packets out of order, and keep the inputs beyond a gap. The client could then send all that is unconfirmed, in as many packets as that takes. This changes the path of every input, and the defence against copies, which goes by packets' numbers.
- The client could move on more slowly on a link that loses bursts. That should lose fewer inputs, but each gap would still cost a round trip, so the scenario would still miss T1.

## Test

`no_large_input_is_dropped_on_a_mobile_link` is expected to fail.
