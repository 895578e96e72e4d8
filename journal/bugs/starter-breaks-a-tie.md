# `starter-breaks-a-tie`

Mended. With two clocks of four an hour ahead, a restart could move the whole cluster's date, and its era, to theirs.

CI found it: `a_restart_of_all_needs_nobody_while_two_clocks_of_four_are_ahead` failed once.

## How it showed

That test then passed 120 times, and failed so in 1 of 60 runs on very crowded cores. A build that logged each vote showed the step: a worker with readings of one wrong clock and one right one, a quorum of 2, and 4 members.

## Cause

A firm date moved to the median if a lease's quorum agreed. A new process begins with a quorum of 2, and raises it by gossip some 200 ms later. It takes a peer's firm date at the first answer. If it voted between those moments, and had not yet heard both right clocks, its own wrong clock and one more carried the vote.
In a tie, each worker takes the latest date that any remembers, so the others followed it.

## Fix

A firm date moves by more than a second only if most *members* agree. Smaller moves still go by the quorum, so a cluster that has lost half of its members follows its clocks' drift.

A wait of 1.5 s before the quorum counts was considered. It would fail if the right clocks were cut off just then.

## Tries that failed

The first simulated tests passed without the fix, and nearly made us drop the right guess. Their filter of datagrams named the wrong port, and dropped none.

## Elsewhere

The quorum lags in the same way while a cluster grows, and the fix covers that.

## Tests

`a_server_that_starts_in_a_tie_keeps_the_date_though_it_hears_the_right_clocks_late` and `a_restart_of_all_in_a_tie_keeps_the_date_though_a_server_hears_the_right_clocks_late`, among the node's. Both failed first.

## Cost

If half of the members are gone and not retired, and the date is wrong by over a second, mending the clocks does not move it until they are started or retired.
