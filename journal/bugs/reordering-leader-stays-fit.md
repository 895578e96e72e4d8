# `reordering-leader-stays-fit`

Mended. If a server's datagrams to the others overtook each other by 150 ms, its players paused for over 2 s, and it stayed `fit`.

## How it showed

A tester, a model, found it with real processes. One server's datagrams to its peers took 75 to 225 ms. Then 7 to 11 of 60 players paused, for up to 7 s, in 3 runs of 4. A steady 225 ms was harmless.

## Cause

A link waits 25 ms at most for a gap to fill, and drops what comes later. Those datagrams were taken off the count of losses, and only the quickest gave a round trip. So the link seemed to lose nothing, and to take under 100 ms.

## Fix

Such datagrams count in a share of their own. Beyond a third, [the link lags](../decisions/lagging-links.md), as in `slow-leader-keeps-shards`.

Counting them as lost had been tried, and undone: the delay made the server seem short of network, which excuses loss.

## Elsewhere

A duplicate or a replayed datagram was taken for a latecomer too, and so hid a real loss. Now only one that was missing counts, and only once.

## Tests

`so_does_one_whose_datagrams_overtake_each_other` and `a_link_that_repeats_old_datagrams_does_not_lag`, in `crates/node/tests/behaviour/slow_links.rs`.

## Cost

40 bytes for each link.
