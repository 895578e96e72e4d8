# The crates `types`, `api` and `cli`, and folders in the node and the server

## The problem

At `5205a21d` the server's crate had 21,000 lines. It held the server, the relay, the view server, the operator's tools and the backend's client, and 23 of its 118 imports between modules ran upwards.
The node had 43 loose files, and 36 more in `serve/`. The disk, the store and the coordinator were compiled after the whole node, though they need only its plain types.

## What was done

One commit moved the files, by a script that rewrote the imports. The fingerprint of 40 simulated seeds was `399452b2a901f4df` before and after.

| Question | Options | Choice |
| --- | --- | --- |
| How does `surefoot::server::main` keep working? | The server re-exports the command line, which would be a cycle; the facade points at `cli` | The facade. `cli` passes on every name that the guides show |
| How does `cli` reach the server's insides? | A documented public API; hidden public modules | Hidden modules. The price is that the compiler no longer finds dead code in them |
| Methods that the node had added to plain types | Move the node's logic into `types`; an extension trait | `rank` moved, since it reads only a `Load`. `Recovered::last_epoch` reads the log, and is now a trait's |

The cycles that this exposed were between the hub and its routes, failovers and origin, between the configuration and staging, between the worker's loop and its queues, and among four files of HTTP handlers. Each was cut by moving a type or a function down.

**A wrong guess.** The test of layers first passed over every name that was no module, since the node now passes on those of `types`. That also hid a crate's re-exports of itself, and with them one upward import in the server. It now passes over only other crates' names.

## The upgrade from `5205a21d`, on real processes

A world was made by that release on etcd and PostgreSQL, with four servers, a relay and rules in C: 12 online and 22 offline players, 201 facts, kicks, pending commands and 363 unread events. It was upgraded to `5faa8da4` once by `patch`, and once by a stop and `admit_build`.
Both times every old client was told to update, and new clients went on from every saved step. All the rest was unchanged, also after a crash and a restart of all, and the old backup restored. With one row and one fact removed behind the servers' backs, the check failed.
This was a script, and is not among the tests. `patch` wrongly prints that clients will only pause, because it compares games and not protocols.
