# `dashboard-contradicts-itself`: the dashboard's figures disagree

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** The same, in seconds 2 to 8. Then kill a server.
- **Expected.** Figures that agree.
- **Seen.** A server with no sessions "is late for" a rising share of its inputs, beside "100.00%". Its room still counts. A dead server is "fit, 100.00%" for 1 to 2 s, and a kill that paused a quarter of the players leaves "100.00%". Past pauses changed after a restart.

## The fix

A server with no players has no share on time, and only a fit worker's room counts. A server that does not answer the dashboard's own call is shown so, without waiting for gossip.
The share on time leaves out players who have no leader, so a recent failover's pause stands beside it. The first record of a failover is kept when another server tells of it.

## Test

`web/tests/figures.test.js`, which gives the page such figures.

## Cost

None.
