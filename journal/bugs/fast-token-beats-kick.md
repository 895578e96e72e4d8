# `fast-token-beats-kick`: a token from a kick's last second passed

Mended. The bar lies a second ahead, and the API answers once it has passed.

## How it showed

A token that was dated by a clock 950 ms ahead of the leader's, and issued before a kick, logged in after it. The guide told backends to wait a second before they kicked.

## Cause

A kick barred tokens up to the leader's date, but a leader takes tokens that are dated up to a second ahead.

## Options

| | Why not |
| --- | --- |
| Bar up to the latest date of all servers, which they gossip. It costs nothing where clocks agree | A backend may make tokens itself, by a clock that no server sees. Gossip is also late by an unknown time, so the bar would still be a guess |
| Date tokens by the slowest server's clock | The same, and two servers' estimates differ, so a later token could seem older and be refused |
| Kick twice, a second apart | A repeated deletion would kick a player who has started anew |
| **Bar all that the leader would take now, and wait that out before answering** | Chosen. It is commit wait, as in Spanner |

The wait of 3 ms before a kick went with it.

## Tests

`a_kick_or_a_deletion_bars_a_token_from_a_clock_that_is_ahead` failed first. The test of a token from just after the answer is unchanged.

## Cost

A kick or a deletion answers after a second, though it acts at once. A token from a slow clock is still refused for as long as that clock is behind.
