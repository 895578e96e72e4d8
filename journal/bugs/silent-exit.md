# `silent-exit`

Mended. `_exit`, `exec` and `kill` in the game's code count as a crash, and cost one server.

## How it showed

With `_exit` in a step, one player ended servers 17 times in 12 s, and half of the shards or more stayed stalled.

## Cause

No handler runs, so no report is written and no disk is sealed. The client takes its input to each next leader.

## Fix

Each thread that runs the game has a seccomp filter, which turns those system calls into SIGSYS. The thread is held as after any crash, and its watchdog reports the player and seals the disks. A call that ends only its thread is a crash too.

A mapped file that names the call at the next start would come too late: the client reaches the next leader within 300 ms. It would also blame a player for any `kill -9`.

## Tests

`a_step_that_ends_the_process_without_a_signal_costs_one_server`, with real servers, and `a_thread_that_would_end_the_process_without_a_handler_is_held`.

## Cost

The kernel consults the filter at a worker's system calls. The game cannot start another program.

## The attack

A second reader looked for a lawful call that the filter traps, and found none. No thread that has it, or inherits it, exits or starts a program: a watchdog starts before the filter, and `up` runs no game.
An orderly stop and restart of a library game passed, as did a view server's fresh starts. `cargo xtask cost` starts no server. The container image was not run.

## Where seccomp is refused

The server used to log an error there, as under an emulator, and run without the filter. One player could then end one server after another.
`serve` and `view` now try the filter first, and refuse to start without it. Defining `_exit` in the program itself was not built: it would miss a raw system call.

The test is `where_seccomp_is_refused_the_game_is_run_only_if_the_operator_insists`, which refuses the call with a filter of its own.
The cost is that such a machine runs no server, unless it is given `--seccomp-optional`, which is for development and brings the bug back.

### The attack on that

A second reader found that the check also refused a machine that has seccomp filters but not the flag `SPEC_ALLOW`, such as gVisor. The filter is now set without the flag if it fails with it.
The test is `exits_are_trapped_where_seccomp_takes_no_flags`, which refuses the flag with a filter of its own. gVisor itself was not run.

With seccomp refused, a real `up` ended at once with the server's message, and with the variable set it ran and saved its world. The variable takes only `true` and `false`, and anything else is a clear error.
By a reading, every game's program, the host of libraries, `up` and the lab start servers and view servers only through those two commands. Nothing in `deploy/` forbids the call: systemd's unit filters none, and Kubernetes uses the runtime's default profile. No container was run.

A later run refused the flag to a whole cluster, whose game called `_exit` on several players at once. Every promise held in the schedule `poison`.

## What is left

The kernel's own SIGKILL, as when memory runs out, is a crash that names nobody.
