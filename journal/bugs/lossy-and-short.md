# `lossy-and-short`: heavy loss stopped play on servers that were short of CPU

Mended. If links between servers lost most of their datagrams while those servers were short of CPU, players stopped until one of the two ended.

## How it showed

On cores that other work overloaded, [the check of the promises](../../reports/promises/10-445ac79d.md) paused for up to 22 s in `all-links-lossy`, `two-lossy-servers` and `policer`. With cores to spare, the same seeds paused for under a second. A model found it there.

## Cause

A worker with a standing queue sent no copies of its datagrams, and let its window fall to one, since its loss might be congestion. It did so even if the queue was for the CPU. One that was merely 85% busy sent no copies either.
The test shows that this alone is enough. The runs themselves were not traced.

## Fix

Only a queue or a policer between the servers stops copies now (`Controller::has_bandwidth`), and [the window has a floor](../decisions/log-priority.md).
In the node's test cluster, with 88% lost and 20 or 120 players, the longest pause of 84 runs was 1.1 s, where most had lasted for all 15 s.

At first such a worker sent copies once the loss looked like noise, whatever its queue was for. That fed a limit that drops by chance.

## Elsewhere

The least window asked the same question, and has the same answer. A worker whose every peer answers over 10 ms late, for a whole interval, still takes that for a queue on its links.

## Test and cost

The node's `players_do_not_pause_for_long_while_links_are_lossy_and_servers_are_short_of_cpu`. Copies take CPU that such a worker lacks, which was not measured.
