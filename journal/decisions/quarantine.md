# Quarantine: a bug in the game costs one player

## The problem

The `Game` trait said that no method may panic, and the server aborted if one did. We tried that from outside, with a step that
panics on one value of the stick. One input killed six servers of six in 2.3 s and left 30 shards of 32 stalled. The client resends
whatever is unconfirmed, so every successor ran the same input: the failover itself carried the fault. A step that loops silenced
every bystander in the same way. No checker had seen it, because all of them played only rules that never fail.

## A panic

An owner now steps first and logs afterwards (`record_step`), so a follower never meets a step that fails. The step runs under
`catch_unwind`. Undoing it needs no new copy: the owner already keeps the blocks of the step's footprint, to build the delta.

The list of quarantined players is part of the shard's replicated state, and not a field of the session. A field would have added a
check to every input, could not describe a player whose `spawn` had failed, and could be listed only by reading every offline player.
As it is, a quarantined session has no connection and no running clock, so nothing steps it, and only a login looks at the list.

A command that fails keeps waiting, because a confirmed command must not vanish. The operator can drop it by saying so, and it is then listed as lost.

## A loop or a crash

| Option | Why not |
| --- | --- |
| Log each input to the followers before stepping it, and blame the last one | Every reply would wait for another round trip, or a whole batch would be blamed. Any `kill -9` would blame an innocent player. |
| Let the successor step cautiously, and find the culprit itself | It finds out by dying, which is the second server. |
| Jump out of the step from a signal handler, and go on | No server would be lost, but after a bad pointer the heap cannot be trusted, and the process would go on saving states from it. |
| Run the rules in WebAssembly with fuel, or in another process | It is the only complete cure, and would slow every step of every game. Rules in a C library could not be loaded as they are. |
| **Publish whose call is running, and let a watchdog name the culprit** | Chosen. |

We argued these, and built only the last. The worker makes a few plain stores for each call. A watchdog thread looks every 10 ms. The
handler for fatal signals, and one for `exit`, only put the thread to sleep, since nothing else is safe there. The watchdog then writes
`crash/SHARD` to the coordinator and ends the process. The next owner learns of its own appointment from that same coordinator, and
quarantines the session before it takes any input. The shard logs which report it has acted on, so a released player stays released.

The report has the session's last inputs in a row, and not only the failing one. Those before it in the same packet died unsaved, and
without them the saved state could not be brought to the failure.

## Never blaming the innocent

A worker that is frozen or starved is quite often inside somebody's step. So wall time cannot be the measure. Our first thought was the
thread's CPU clock, but it also counts the kernel's work on a page fault, and on a virtual machine it can run on while the host has
taken the core away. The watchdog reads time in user space alone, which the kernel charges at its timer ticks, and credits at most
10 ms for each look. A loop is 40 ms of that in one call: some 40,000 times a normal step. A signal sent by another process blames nobody.

## What it showed

In a loop of its own, the guard's work for one input took about 1 ns. We have not measured it inside a loaded server.

We ran `poison-panic` and `poison-loop` once each, with 3,000 sessions on six servers. The machine had a load average over 150 on 32
cores, and a quarter of the inputs left the generator late, so these runs say nothing about the 20 ms, and failed it.

| Bug | Servers lost | Players quarantined | Safety violations | Worst pause | On time |
| --- | --- | --- | --- | --- | --- |
| Panic | 0 | the poisoner alone | 0 | 490 ms | 77% |
| Loop | 1 | the poisoner alone | 0 | 547 ms | 80% |

Rules in C that write through a null pointer, call `exit` or loop each cost one server of four (`sdk/host/tests/rover.rs`).
The simulator draws panics only. It runs in one thread, so it cannot play a loop, a crash or the race below.

## What remains

The jump out of a call, which the first line below led to, has [since been removed](sealed-disks.md).

- The report raced the takeover, and rules that block without running were not noticed. [A later search](search-in-rare-paths.md) mended both.
- [Slow steps](../bugs/slow-step.md), [`_exit`](../bugs/silent-exit.md), [a game's own `Serialize`](../bugs/json-view.md) and [`may_see`](../bugs/may-see.md) were not watched. They are now.
- Rules that corrupt memory and fail later may blame the wrong player, or nobody.
- After an accepted loss, a shard may have forgotten acting on its reports, and quarantine those players once more.
- Each account that knows a loop or a crash can end one server.
