# One command for a fleet

**The problem.** [The earlier fleet runs](fleet.md) were set up by a script that nobody else had. It had no barrier between steps, which cost [a false alarm](fleet.md#a-false-alarm) and five runs whose
generators missed their start. Machines were picked by hand, six settings were tuned, and the 8 s echo beside each run had over 99.9% on time even beside the worst.

Nothing on this page has run on separate machines yet. It was tested in network namespaces on one.

## Waiting for each other

| Option | |
| --- | --- |
| The first machine tells the others what to start | That is a remote shell with no login. Not tried. |
| A timetable by the wall clock | It is what failed before: every step must be given its worst time, and one slow step spoils the rest. |
| **Every machine runs the same steps, with a barrier between them** | Chosen. A machine hands in a value or an error, and gets everyone's. So an error ends a run on all machines at once, with one message. |

Play begins a second after a barrier, by the first machine's clock. Each machine estimates that clock from the quickest of its last 20 heartbeats, so wall clocks need not agree.

## Faults

Targets are chosen before play. A trial aims at the moment of the fault, but then the news would have to reach 30 generators over the network that is under test. The price is that a second fault cannot aim at the first one's heir.

A trial silences a killed server with nftables, which fresh machines lack. Four `ip rule ... blackhole` rules do the same with a program that they have. A rule for everything that the machine sends would be simpler,
but would cut off the operator too if the lab died.

A machine that is destroyed from outside goes at a time that we know only to seconds. Excusing its players for all of those seconds would hide a slow recovery. So that machine sends a pulse every 10 ms, and its last one is the fault's time.
The generators hear 150 ms later, which is before any victim can be answered again. A machine that merely stalls for 150 ms in that window is taken for destroyed; its lab then ends its server when play does.

## Defaults

- **`node.mtu` replaces `node.peer_datagram_bytes`,** and a relay takes `--mtu`. Sizes stop at 16,000 bytes, because that is what the fleets ran with; larger ones are untried there.
- **`node.neighbours` is 4.** [Seven runs with four](fleet.md#200000-on-56-vms) had medians of 7.6 to 8.7 ms, against 10.2 with eight and 13.8 with all. Clusters of up to five servers do not change. In larger ones each heir takes a quarter of a dead server's players.
- **A new cluster gives each server one stretch of the shards.** They used to be dealt round the workers, while relays get stretches. So a relay's three shards were on three servers, and the "3 servers for each generator VM" of the earlier runs
  held only because the numbers of shards, workers and threads had been chosen to divide each other. Now a generator's machine also takes one stretch, and talks to one or two servers at any size. Shards that move later fray this.

## Found and not mended

**Shards move a great deal while players join,** which undoes some of those stretches. With 600 sessions joining 6 servers of 2 workers in 2 s, 33 and 50 handovers were made among 72 shards; with shards dealt
as before, 39 and 45 (`surefoot-lab trial` of 6 s, `--bundled --no-pin`, on a busy machine). Our guess is that a worker compares its own fresh load with the others' older gossip, and so always seems the heaviest during a ramp.
A fleet's `moves` will show whether it happens with 2,500 sessions a worker too.

## What the first runs on twenty servers showed

[The report](../../reports/twenty-servers.md) has the figures. We learned three things from them.

- **An idle machine says little about a busy one.** The first probe timed idle VMs, and kept one from which the host later took three quarters of a core. The probe now loads each machine while it measures.
- **A relay that asks only leaders for the map stays stale when those leaders die.** Its players then stalled for 4 to 5 s. It now asks followers too (`ca29cde`).
- **The servers are not short of CPU at 200,000.** No machine had more than about three of its cores busy. The worst server misses the 20 ms all the same, and we have not yet profiled why.
