# Huge pages for a server

**The problem.** A worker visits thousands of sessions in no order, and each lies on a page of its own. In a virtual machine a walk of the page tables is long.
The first prefetch of a session was the hottest instruction of a real server, with 2.5% of all samples. Huge pages had been tried three times ([one](footprint.md), [two](staged-path.md#huge-pages), [three](straight-path.md)), never on an idle machine.

| Option | |
| --- | --- |
| glibc's tunables | 0.913 in the replay. But they are read from the environment as a program starts, so they cannot be a default |
| A thread that collapses the heap | Built earlier, and taken out: it stopped a worker for up to 18 ms |
| An allocator for the sessions alone | Not built. It needs `unsafe`, and leaves out the shards' own memory |
| mimalloc in the place of `malloc`, from the server's library | Built ("Give servers huge pages, by mimalloc"). No game would have had to change. But a C game's sanitizers need `malloc` for themselves |
| **mimalloc as the global allocator, which the server's program declares** | Chosen. The lab's program already did so |

In the replay it took 0.924 and 0.954 of the time with 32 shards, and 0.978 with 4.

Real servers ran on an idle 32-core EPYC VM (Zen 3), in turn: `trial testing/lab/src/capacity.toml --servers 6 --workers 1 --bundled --generators 20 --sessions 25000 --admit everyone --replay predicted`, with and without its kill.
One build was linked with each allocator. The host took much time in the third round.

| | glibc | mimalloc |
| --- | --- | --- |
| Without the kill: CPU for an input, ns | 1,843, 1,891, 1,799 | 1,791, 1,720, 1,805 |
| p99.9, ms | 8.5, 10.4, 15.0 | 14.3, 8.3, 34.6 |
| With it: CPU for an input, ns | 1,811, 1,839, 2,108 | 1,779, 1,722, 1,760 |
| On time at the worst server, % | 97.7, 92.2, 66.7 | 99.4, 98.9, 98.9 |
| Pause, ms | 318, 398, 613 | 309, 318, 306 |
| Memory of the six servers without the kill, MB | 546, 550, 538 | 917, 792, 810 |

**The price is memory.** An empty server of one worker takes 61 MB, where it took 25. A session adds about 20 KB over its three replicas, where it added 16. We think 3 to 5% of a core worth 50 MB.

The calls that tuned and trimmed glibc's heap are gone, with their thread and their `unsafe`. A program that declares no allocator still runs, on glibc's defaults: that is the first column.
