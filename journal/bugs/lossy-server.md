# `lossy-server`

Mended. A server that lost most of its packets kept its shards.

## How it showed

With 70% of its datagrams to and from its peers lost, its players paused for 2.1 to 5.4 s. With 50%, pauses of up to 1.1 s recurred for as long as the fault lasted.

## Cause

One echo in 220 ms keeps a link alive, and no measure of health looks at loss.

## Fix

Each end of a link counts the gaps in its sequence, and tells the other if over 30% are lost, and whether it has a clean link to someone else. A worker that has no clean link,
and lossy ones to two servers that have, becomes `losing_packets` after 300 ms. It hands its shards over, and is replaced as a follower if another server can be.
It goes on measuring by heartbeats, and is fit again 2 s after the loss has ended. Each relapse within a minute doubles that, up to 32 s. One lossy link, or loss that strikes all, turns nobody out.

## Tests

`a_server_that_loses_most_of_its_packets_gives_its_shards_away` and its neighbours, in `crates/node/tests/behaviour/lossy_links.rs`.

## The attack

A reader who wrote none of it tried three and five servers, with steady loss from 10% to 90% and loss that came and went. One bad link turned nobody out, nor did steady loss on all links. Two things did go wrong, and are mended.

- **Healthy servers stepped aside when loss that had struck all ended,** 40 times in 80 with five servers. Busy links looked clean sooner than those with only heartbeats. A verdict now needs a loss among a link's last 8 datagrams.
- **A lossy server kept coming back,** about six times a minute if the others' links lost 8%, and more seldom if its own lost 20%. Staying out now takes no witnesses, and a relapse doubles the wait.

Two lossy servers of three leave no clean link, so nobody steps aside: [`two-lossy-servers`](two-lossy-servers.md).

The simulator's fault `lossy` then found pauses of 2.2 to 3.6 s, in 4 seeds of 300. [Copies of datagrams](light-loss.md#fix) cured most. Three more causes showed at losses near 90%, and are mended:

- So few datagrams came that the measure of loss rose too slowly. A long gap now counts for more if it follows another at once.
- A lossy follower deposed its healthy leader, and kept its claim while it copied. A claim by a worker that is `losing_packets` is now displaced.
- A candidate waited for a snapshot to reach the lossy server. It now asks another follower as well.

Near 95%, the copies then kept a link alive that could carry no play, in 2 seeds of 2,000. A link that loses nine datagrams in ten is now taken for cut.

A second reader found that this cut every link if all were that bad: [`all-links-cut`](all-links-cut.md). The first reproduction, with real servers and 70% loss, paused for 199 ms. One server that lost 80% to 100% paused its players for under 1 s in the node's test cluster, and 300 seeds of `--faults lossy --then-crash` held.

Each of those four rules has a test that fails without it: one in `loss.rs`, and the last three of `lossy_links.rs`.

Seed 2579 of `--faults lossy --story within` tripped the simulator's limit on flapping, but not for the loss. A cheat's shard moved whenever its one neighbour fell silent, every 2 s from before the fault.
[The damping](../../docs/internals/overload.md#a-worker-that-fails-alone) allows the first few such moves on purpose, and the referee counted them all against one fault. [It now follows the damping](../decisions/flap-damping.md#the-referee).

## Cost

Three more flags in each datagram between servers, which sometimes take one more byte, and a few more heartbeats while a link is lossy.

## What is left

The players stutter for the second or two that it takes to be sure. The handover may then pause them for over a second, since the successor pulls the end of the log over the lossy link.
A server that loses about 15% or less stays, and [repeats its datagrams](light-loss.md). One in a cluster of two stays too, as does one that is slowing its players down for want of network.
