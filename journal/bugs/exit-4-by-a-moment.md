# `exit-4-by-a-moment`

Mended. A server that was still stopping when the others had started again could exit with 4, although its players were safe.

## How it showed

The trial `an_orderly_stop_and_start_of_the_whole_cluster_loses_nothing` failed once in CI, on a host that stole CPU. With every process stopped at random for 10 to 30% of the time, it failed about once in 50 runs.

## Cause

The server waited until it had left nobody behind for 150 ms. It then stopped its workers, whose count at that moment gave the exit code.
By the log's times, the wait had ended well, and the count had risen again. It does so when a new leader changes a replica's players, until that leader answers that it goes on.

## Fix

The worker itself picks the moment. It stops after the first pass that leaves nobody behind, or after 4 s, within the same 24 s as before. Counting and stopping are still one act, as [`confirmed-after-last-count`](confirmed-after-last-count.md) needs.

## Tests

Only that trial, which shows it by chance. The window is a few milliseconds between two threads, and we found no way to hit it at will.

## Cost

None.
