# `large-inputs-on-poor-links`: large inputs are lost on a link that reorders and loses bursts

Mended. It cost unconfirmed inputs and corrections, and no run had a wrong state.

## How it showed

`home-networks` was played with the heavy game, to [test an MTU of 1,280](../decisions/parts.md#runs). Its mobile players had 84% of their inputs on time, and lost 6% to fillers. That fails T1, T3 and T4 for the run.
The MTU is not the cause. No datagram was too large, and `f130a716` with no limit did the same: 84.4% on time, and 6.8% lost. Ten of these inputs fit a packet of 1,200 bytes, as ten did one of 1,232.

With 40 players, a round trip of 160 ms, 15 ms of jitter and 5% lost in bursts of 2 to 10, the heavy game lost 2,463 of 35,827 inputs. Skyreach lost none. That was one run of each.

## Cause

This is from reading the code, and was not traced.

Skyreach's client repeats every unconfirmed input in every packet on such a link, so any packet that arrives makes up for all before it. Here a packet holds 10 inputs, and about 20 are unconfirmed.
A burst then leaves a gap, and the owner steps nothing beyond a gap. The client hears of it a round trip later, goes back, and [moves on by half a packet at a time](large-inputs-starve.md).
Each input is then in only two packets, 10 ms apart. The owner drops a packet that another has overtaken, so with this jitter a new gap is likely before the client has caught up. After a few such round trips, fillers take the ticks.

## Fix

On a link that loses bursts, a client whose inputs do not fit one packet sends a *train*: all that is unconfirmed, in packets that leave together. The owner keeps a replay window of 32 packets, as IPsec and QUIC do, and steps the inputs of an overtaken packet.
The window replaced the rule for an Input that only Probes had overtaken.

Each row is one run of `home-networks` with 200 players. The machine was overloaded, so the figure is how many points the mobile players' share on time was below that of the players on cable.

| Try | Points behind | Mobile inputs applied, of 153,100 |
| --- | --- | --- |
| Before, on a quiet machine | 16 | about 144,000 |
| Trains of 4, and a window that any packet with no gap before it clears | 13 | 146,900 |
| That, and a reply to an overtaken packet | 14 | 148,300 |
| A plain window and that reply, with no trains | 11 | 147,600 |
| With trains of 8 | 14 | 149,900 |
| The same, after the lab's meter was corrected | 2 | 149,900 |
| Trains of 4, with that meter | 2 | 148,000 |

Our first guess, that the clever window was to blame, was wrong. The meter took every datagram to hold every pending input. A train's first packet has only the oldest, so whenever it arrived 20 ms before the last, the newest inputs were called late while they were still in the link.
The meter now leaves those inputs to the later packet of the same moment. The last packet of any moment still counts as holding everything, so a client that holds inputs back is judged as before.

A fixed train of 8 could send 7.7 Mbit/s into a failover. So a train has at most three packets for each new input, and a client that is asked to slow down sends none.

Keeping the inputs beyond a gap at the owner, with no trains, was not built. It would send fewer bytes, but each long burst would still cost a round trip, which by arithmetic makes 5% of a mobile player's inputs late.

### The test then failed

It had passed once. It allows 36 of about 35,900 inputs to be lost, and Skyreach lost none in eight runs.

| Build | Runs that lost more than 36 |
| --- | --- |
| As above | 8 of 8, with 38 to 161 |
| Trains in a connection's first 5 s too | 2 of 12 |
| And a train moves on by only half a packet | 7 of 30: no gain |
| And an overtaken packet no longer counts as missing | 1 of 30 |
| And trains for resends, and for the first packet that is too small | 1 of 54, with 54 |

Twelve missing numbers make the owner take the client for one that has been through a silence, and drop its packets until the lease is renewed. Shuffled trains reached twelve again and again.

### The last row's cause

We guessed that a burst beside a shuffled train still reached twelve. That was wrong. The simulator got `--player-links mobile`, where 14 of 3,000 seeds with four players dropped inputs, and we traced five.
A burst on the way down, or during a login, had turned the client to a follower. **That follower dropped every overtaken packet,** since only the owner had a replay window, and in a shuffled train that is most of them.

A carrier now has the same window. Of those 3,000 seeds, 2 still drop inputs, 10 and 15, each from a player's very first tick. Those were not traced.

## Cost

A player with inputs of 100 bytes, on a link that loses bursts, sends up to three times the bytes: 2.9 Mbit/s at most. Inputs that fit one packet cost what they did.

## Test

`no_large_input_is_dropped_on_a_mobile_link`, which was expected to fail, and is otherwise unchanged. The node's `an_overtaken_input_is_carried_once` failed first.
