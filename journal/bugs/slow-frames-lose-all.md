# `slow-frames-lose-all`

Mended. With large inputs and a long round trip, a client at under 10 frames a second lost nearly all its inputs.

A tester, a model, found it with real processes. It takes plain use, with no fault.

## How it showed

A game has inputs of 100 bytes, most of which change in each tick. It runs at 8 frames a second, at a round trip of 150 or 250 ms. Within 15 s, 79 to 100% of its steps are fillers, and that lasts to the end of the run. The status stays `PLAYING`. It also showed at 9.5 frames a second, at frames of 101 ms, and with inputs of 40 bytes at 4 frames a second. At 12 frames a second it did not.

Runs that showed it: 3 of 3, and 0 of 3 at 60 frames a second.

## The promise

T2: "On a clean link, at least 95% of inputs get a state of their own, none is dropped" (`docs/concepts/promises.md`). "Inputs come every 10 ms whatever your frame rate", and only "a frame that takes over half a second lets the server make up steps" (`docs/build/engines.md`).

## Cause, as the code was

When a packet has no room for all inputs, `Repeats::note_carried` in `crates/client/src/repeats.rs` asks for the next one a tick later, unless a train is running. A game that sends once a frame sends it a frame later. Trains run only in the first 5 s or after a burst. So each frame sends one packet of about ten inputs and makes more. The backlog grows until inputs arrive after their fillers.

## Fix

The wait for a backlog's next packet counts from when the last one was due, and not from when it left. So a late poll sends the packets that prompt ones would have sent, for up to half a second.

## Elsewhere

Resends and probes still go once a poll. A second one at the same moment would bring the owner nothing new.

## Test and cost

`large_inputs_are_all_applied_at_a_few_frames_a_second`, in `crates/client/tests/playing.rs`. Such a client's packets leave in a clump, as its inputs are made.
