# `hoarding-step-names-nobody`

Mended. A step that allocated in a loop had its server killed for lack of memory before the watchdog had named the player. The same input then ended the next leaders too, against S12.

A model found it by reading, and another showed it with real processes.

## How it showed

A step in C allocates and fills 16 MB at a time, which takes 8 GB a second with huge pages. A script stood in for the kernel, and killed any server above 600 MB. Three servers of four were killed, and nobody was named, in 2 runs of 2.

## Cause

Such a call spends its time in the kernel, so the watchdog gave it 150 ms. It also ran on while the report was being made.

## Fix

- A call is stuck once it has taken 128 MiB since it was first found to be long (`crates/server/src/lookout.rs`). What [other threads may have taken](neighbours-memory-ends-server.md) does not count.
- A stuck call is paused for five seconds, by a signal, while the watchdog reports it and seals the disks.

An rlimit was rejected: the allocation that fails may be any thread's, and the engine reserves far more address space than it uses. A pause with no end was rejected too, since the thread may hold a lock of the allocator's.

## Elsewhere

A server needs about 400 MB to spare, for the growth between two looks. If etcd is away for longer than the pause, the kernel may still come first, and the next leader then names the player.
A view server and `patch` find such a call as early, but leave its thread running. Memory that calls which do return never free, or that a thread of the game's takes, is blamed on nobody.

## Tests

`a_call_is_stuck_once_it_has_taken_much_memory`, in that file, and `a_thread_that_is_paused_in_a_call_stops_running`, in `crates/net/src/thread.rs`.

## Cost

Five reads of `/proc` at each look that finds a long call, on the watchdog's thread.
