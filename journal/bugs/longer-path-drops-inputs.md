# `longer-path-drops-inputs`

Open. If a player's round trip rises by a second or more, all its inputs are dropped for about 10 s, with a correction at nearly every state.

A tester, a model, found it with real processes, while attacking the fix for [`far-link-drops-inputs`](far-link-drops-inputs.md). It is older than that fix. It takes a change of path, or a modem's queue that fills and stays full.

## How it shows

Four players' round trips rise for good from 50 ms to 1.2 s, with no loss. For the next 10 s nearly every step is a filler, and each player is corrected about 800 times. Then they play well. A rise of 1 s cost 860 inputs, and one of 700 ms none.

Runs that showed it: 2 of 2, and 1 of 1 with the earlier build. The control, with 1.2 s from the login on, passed, though one of its players had 78 fillers before the judged seconds, for a reason that is not known.

## The promise

T2: "On a clean link, at least 95% of inputs get a state of their own, none is dropped". The rise itself must cost some inputs, but not ten seconds of them.

## Cause

It is from reading. `Pace::steer` (`crates/client/src/pace.rs`) takes all delay beyond the least round trip for a queue, and will not make up for it. `Pace::restart` also uses the least. That creeps up by only a tenth of the time that passes (`crates/client/src/round_trip.rs`), so a second takes 10 s, even while every input comes too late.

## Elsewhere

A rise that lasts 6 s cost about 570 inputs.

## Proposed cure

Once fillers have taken every tick for over a round trip, while states show that the owner hears the client and is not overloaded, take the present round trip for the least.

Nothing has been tried. A client measures a round trip only by inputs that a state confirms, and a queue that fills looks the same at first.

## Test

The node's `known_issues::no_input_is_dropped_from_three_seconds_after_a_round_trip_has_risen_for_good` is expected to fail.
