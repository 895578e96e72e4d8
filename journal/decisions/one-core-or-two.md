# Receiving and simulating: one core, or two

The fear is that packet handling and simulation, competing for the same cores, can cut throughput tenfold. The usual cure is to give
each its own core. We built that, and compared it with the single loop **on the same number of cores**.

Commit `4579e4a` has it, behind `io_cores` (the lab's `--io-cores`). For each worker, a thread on a second core makes the system calls on the players' socket.
Batches of packed datagrams cross over lock-free single-producer rings, and come back to be reused. It naps 250 µs when idle, half of the worker's nap.
Decryption, the peers' socket and all else stay with the worker.

    surefoot-lab trial S.toml --sessions N --servers 2 --workers 2              # one core does both
    surefoot-lab trial S.toml --sessions N --servers 2 --workers 1 --io-cores   # a core for each

`S.toml` is `scenarios/steady.toml` cut to 8 s, with joins in the first. Sockets, 12 cores with the generators', the two designs in turn. CPU is the servers',
kernel included, for each input offered from second 2 to 7. **The machine was very busy** (load average 53 to 144), and compilers strayed onto these cores.
A star marks a run in which over 2% of inputs left the generators late: it says little about the server.

| Server cores | Sessions | | On time, % | CPU an input, µs |
| --- | --- | --- | --- | --- |
| 2 × 2 | 5,200 | one core | 100, 1\*, 99.7, 99.97, 99.96, 100 | 5.5, 4.5\*, 5.2, 5.8, 5.3, 5.1 |
| | | two | 99.4, 73\*, 59, 91, 57, 8\* | 5.2, 5.2\*, 5.6, 5.3, 5.9, 5.9\* |
| 2 × 2 | 6,400 | one core | 81\*, 2\*, 57 | 5.0\*, 5.0\*, 5.9 |
| | | two | 0\*, 0\*, 17\* | 3.2\*, 3.4\*, 5.5\* |
| 3 × 2 | 6,000 | one core | 81\*, 100, 99.9 | 7.4\*, 6.6, 6.4 |
| | | two | 64\*, 100, 100 | 7.7\*, 6.8, 6.6 |
| 3 × 2 | 7,500 | one core | 22\*, 32\*, 98.8\* | 6.3\*, 6.7\*, 5.8\* |
| | | two | 1\*, 1\*, 45\* | 5.8\*, 6.0\*, 5.9\* |

Twelve earlier runs on 3 × 2, at 4,500 to 7,500, were all starred but one (one core, 4,500: 99.9%). In each of those pairs the split did no better.

- **The CPU for an input is the same**, within the noise: medians of 5.3 and 5.5 µs over the clean runs at 5,200. Separating the two saves nothing.
- **The split holds fewer.** At 1,300 sessions a core, the single loop held in five clean runs of five, and the split in one of four. The likely reason,
  which we did not profile: the halves are unequal, so the simulating core fills while the other has time that it cannot lend.
- **It is slower when both hold**: medians of 4.8 to 5.3 ms, against 3.8 to 4.5.
- Neither showed a tenfold collapse in cost. In one loop, receiving cannot starve simulating: a pass takes only as many packets as it will answer.

So it was removed. These are fixed loads, not a search, so they say which design holds more but not by how much. We did not try one I/O core shared by several
workers, which could balance better, nor AF_XDP, where there is less I/O to move.
