# `first-date-by-a-slow-clock`

Mended. At a start of all, the first two servers took the earlier of their clocks at once, though the third was about to answer.

The check of the promises, which a model wrote, saw a `/v1/time` that was 0.9 s late in `clock-at-start`, seed 14078. That this was its cause follows by reading, and a simulated start shows the same.

## Cause

Two clocks within a second of each other are most of three members, so their vote was carried. Between two middle votes the earlier is taken, since a player's time can never be put back.

## Fix

If the middle votes are over 50 ms apart, and nobody remembers a date, a worker waits for every member's clock for the 500 ms after a server's start.

## What cannot be mended

If only two clocks answer for longer, nothing tells which is right. Clocks may differ by a second, so a refusal would keep sound clusters from starting. The earlier is taken until a third is heard, as the guide says.

## Tests

`a_start_of_all_gives_no_date_by_a_slow_clock_while_the_last_answer_is_on_its_way`, among the node's. It failed first.

## Cost

Such a start has its date up to 500 ms later.
