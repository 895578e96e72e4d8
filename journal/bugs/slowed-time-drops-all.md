# `slowed-time-drops-all`: in slowed time, most players at 200 ms or more lose nearly all their inputs

Mended. A tester, a model, found it with real servers that were short of CPU. 24 s into the overload, over 70 of 100 players at 200 and 300 ms lost 96 to 98% of their inputs.

## Cause

A client takes a spare that is less than the credit for a missing input, and goes back to its oldest. The spare is an `i8` and stops at 127, but credit goes up to 240, and slowed time mostly begins with a full bank. So every State sent the client back, and it delivered one packet in each round trip.

## Fix

A spare of 127 now means "127 or more, and every input was stepped". An owner that lacks one sends 126 at most. `Account::lacks_input` is the one reader of that, for slowed clients and the others.

The tester had tried a client that compares with `credit.min(127)` against the old owner. It could not see a real gap above 127. To send `credit - spare` would change a byte that every client steers by.

## Test

`players_with_a_long_round_trip_or_few_frames_lose_no_input_in_slowed_time`, among the node's tests.

## Cost

No format changes. An earlier client keeps the bug until it is rebuilt. A new client with an earlier owner misses a gap above 127.
