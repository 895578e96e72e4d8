# `lossy-and-short`: heavy loss stops play on servers that are short of CPU

Open. It costs only service.

## How it showed

On cores that other work overloaded, [the check of the promises](../../reports/promises/10-445ac79d.md) paused for up to 22 s in `all-links-lossy`, `two-lossy-servers` and `policer`. With cores to spare, the same seeds paused for under a second.

## Cause

A worker with a standing queue sends no copies of its datagrams, and lets its window fall to one, since its loss may be congestion. It does so even if the queue is for the CPU.
The test shows that this alone is enough. The runs themselves were not traced.

Copies would cost such a worker CPU that it lacks, so they need a budget by time. None has been tried.

## Test

`players_do_not_pause_for_long_while_links_are_lossy_and_servers_are_short_of_cpu` is expected to fail.
