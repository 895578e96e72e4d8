# `far-link-drops-inputs`

Mended. At a round trip of 500 ms or more, inputs were dropped after a login. At 2 s, that went on.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3, against T2. At 600 ms, 10 to 16 inputs were dropped just after the login. At 1.5 s it was 700 to 900, with hundreds of corrections.

## Cause

There were three.

- `Pace::restart` left ticks unplayed only if the credit alone was over 22. At a prompt login it is 15, so the client made inputs for ticks that fillers would take before they arrived.
- It also counted at most 1 s of the round trip.
- A short Input has only 8 bits of the confirmed tick, which the owner expands wrongly beyond 128 ticks.

## Fix

Ticks are left unplayed if the credit and the round trip together are over 62, and the whole round trip counts. A client sends long headers while over 100 inputs are unconfirmed.

| Corrections in 22 s, in the node's test cluster | 500 ms | 1 s | 1.5 s | 2 s |
| --- | --- | --- | --- | --- |
| Before | 4 | 14 | 910 | 1,233 |
| With the pace mended | 0 | 0 | 0 | 121 |
| And the headers | 0 | 0 | 0 | 0 |

A limit of 55 left ticks unplayed at 450 ms, where every input still arrives in time.

## Elsewhere

A client holds at most 235 unconfirmed inputs, so no round trip of over 2.3 s can be played in full. One that rises by a second during play [had a cause of its own](longer-path-drops-inputs.md).

## Tests

`no_input_is_dropped_on_a_clean_link_with_a_round_trip_of_up_to_two_seconds`, in the node's `long_links`.

## Cost

A login on such a link begins with a round trip of fillers, which the client predicts. Beyond 1 s, each Input has about 12 bytes more.
