# Memory for each session

The aim: at most 12 KB of resident memory a session, its three copies included, and flat over half an hour of churn and faults.

**A further session costs about 9 KB, where it cost 21. A process costs 17 MB, and a worker 0.9 MB.** So 12 KB needs about 7,000
sessions a process. At 7,500 we measured 11.6 KB, and with one worker of 2,500 to a process, 16 to 17. The soak is nearly flat.

## Figures
`surefoot-lab trial FILE --servers 3 --workers W --sessions N --bundled --no-pin --rigour safety_and_pause`, 15 s, on 12 cores of a
busy machine. The figure is `server_rss_mb`, the highest second. *Steady* is scenarios/steady.toml cut short. In *frames* every player
has `frame_hz = [30, 30]`: as many inputs in fewer packets, so that 22,500 players and their servers fit the cores.

| Load | W | N | Before, MB | After, MB | KB a session |
| --- | --- | --- | --- | --- | --- |
| steady | 1 | 30 | 57 | 54 | |
| steady | 4 | 30 | | 61 | |
| steady | 1 | 7,500 | 226, 218 | 122, 122, 124, 127 (before step 8) | 16.2 to 17.0 |
| steady | 2 | 15,000 | | 205; 222 at 80% on time (before step 7) | 13.7; 14.8 |
| frames | 3 | 22,500 | 534, at 72% on time | 281, 278 (before step 8) | 12.5, 12.4 |
| frames | 3 | 22,500 | | 262, 263; 352 at 44% on time | **11.6, 11.7**; 15.7 |

Overload costs memory, because logs, held replies and batches wait. The third of those runs fell behind half way, and failed with a
pause of 2.9 s. 30,000 sessions overload these cores and fail, before (963 MB) and after (544, 557), and so did four runs of 7,500
to 30,000 that shared their cores with compilers (16.5 to 18.8 KB). Kernel memory, such as socket queues, is not in these figures.

## Where it went
From /proc/PID/smaps, and heaptrack's peak (preloaded through `--server-program`). KB a session, over all three copies.

| | Before | After |
| --- | --- | --- |
| Sessions | 4.4 | 4.2, by their size |
| Followers' unstepped inputs | 2.6 | 1.5 |
| Seats | 0.45 | 0.45 |
| Kept log | 2.3 or more, by its formula | 0.7 |
| Batches on their way to the disk | not measured apart | 0.9 resident, before step 8 |
| A second malloc arena, of 15 MB in each process | 9, in an overloaded run | none over 1 MB |

The first guess was the inboxes, of 4 MB each. They are mostly untouched: 0.7 MB resident for the two. The surprise was the program
itself: 14 of a process's 17 MB are pages of files, mostly code. The kernel maps 12 of the 14.6 MB of text, though a server has no use
for the relay, the gateway or most of the command line. Servers on one machine share these pages, but the report counts them for each.

## What was done
1. **Frames are written through one buffer of 256 KB.** The journal copied each whole frame into an aligned vector, which grew by
   allocating and copying, and was cut back after every frame. We take that for the second arena.
2. **The vault gets a copy of its own ops,** not the batch, so the log does not wait for its commits. Its cache is 512 KB, not 2 MB.
3. **The owner tells its followers what all of them have** (`Word::Common`), and they forget it. Each copy used to keep 0.4 s, and still
   does while a follower lags or is missing, and early in an epoch. Simply keeping less would send a lagging follower a snapshot with
   the whole vault, in the middle of a failover. The disk is written every 50 ms, not 100, since the log waits for that too.
4. **Large buffers get mappings of their own** (`mallopt`). Otherwise glibc raises its threshold after the first is freed.
   Steps 1 to 4 together: 226 MB to 133.
5. **Unstepped inputs are kept in chunks of 32,** since on average half of them have come: 133 MB to 122. A follower now allocates
   once in 32 inputs.
6. **Bursts are given back:** the outbox and the links shrink every 5 s, and the heap is trimmed every 10 s. A worker that allocates
   during a trim waits for it. In the soak a trim took 0.4 ms at the median, 1.8 at p99, and 6.7 at worst.
7. The queue of requests holds boxes: 0.45 MB a worker was taken up front.
8. A session's fields are ordered to save a cache line, and a worker has one spare batch and one inbox: 278 MB to 262.

It is neither slower nor much faster. At 7,500 sessions the servers took 25.7 and 25.5 CPU s before, and 24.1 and 24.6 after step 5,
with other changes in between. Page faults fell from 4,930 a second to 21. In `perf`, memmove fell from 6.5% to 4.7% and the journal's
thread from 3.0% to 1.9%, but malloc and free now take 1.5%.

Not kept: `codegen-units = 1` cuts the program from 20.1 MB to 17.1. With `opt-level = "s"` for dependencies and the server crate it is
15.3, and a process is 3 MB smaller, but that touches the cipher and the loop, and we did not time them. mimalloc took 30% more.

## The soak
`surefoot-lab trial scenarios/soak.toml --servers 4 --workers 1 --sessions 2000 --bundled --generators 3 --no-pin --rigour
safety_and_pause --html soak.html`, with `RssAnon` and `du` read every 15 s.

The first, after step 5, showed a step: at the first kill, anonymous memory went from 38 MB to 71 and stayed, in buffers at their
highest mark and holes in the heap. We stopped it after ten minutes and added step 6. The machine was twice as busy or more then, so step 6
may not deserve all of the difference.

The second, after step 6, passed: no violation in 335 million states, all 4,470 sessions read back, and a worst pause of 774 ms over
seven faults. Only 95.9% of inputs were on time on the shared cores, which this rigour waives. Medians of the minute before each
fault, and of the last, for all four servers:

| Minute | 2 | 6 | 10 | 14 | 18 | 22 | 26 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Resident, MB | 93 | 102 | 105 | 106 | 107 | 110 | 110 | 113 |
| Of which anonymous | 36 | 44 | 47 | 48 | 48 | 49 | 51 | 54 |

The highest second was 124 MB. From minute 10 to 22 anonymous memory rose by 2 MB, and then by 5 more, while the machine grew busy
again and it swung by 7 MB within a minute. We suspect that load, and before it the vaults' caches filling, but have shown neither.

Each disk held 49 MB after half a minute, and 54 to 59 MB at the end. The journal's files are reused; the vaults grew to 21 MB in all, as
the players ever seen grew to 4,470. The disk that was damaged held 105 MB, because its old files stay in quarantine.

The third, at `24fa756`, had 4,000 sessions and cores of its own, and passed at full rigour: 676 million states, 99.99% on time, a worst pause of 657 ms.

| Minute | 2 | 6 | 10 | 14 | 18 | 22 | 26 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Resident, MB | 121.6 | 128.5 | 131.0 | 131.3 | 131.6 | 133.0 | 133.5 | 134.3 |

That is 2.5% in the last twenty minutes. To see whether logins leak, we then had 600 players each stay only 3 to 8 s, on three servers with no fault, for 15 minutes (`236428b`).
That made 98,000 logins, of 39,500 players. One server's anonymous memory was 7.4 MB after a minute, 8.2 after five, 8.7 after ten and 9.1 at the end.
So a login leaks at most about 15 bytes, and the growth slows. It may be the vault's bookkeeping, or holes in the heap; we have not shown which, nor that it stops.

With 50,000 bundled sessions on three servers of four workers, three runs took 537 to 543 MB: **10.8 KB a session.**
