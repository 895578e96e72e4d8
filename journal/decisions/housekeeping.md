# A new compiler, fewer kits, and a shorter CI

## Rust 1.101

Rust 1.95 [loses an addition](view-paths.md#a-bug-of-the-compiler) in release builds. The six lines leave the reader's position at 0 with 1.95, and at 1 with 1.101. We tried no release in between, so `rust-version` is 1.101.0.
Cargo then refuses an older default compiler, so `cargo surefoot new` gives a game a `rust-toolchain.toml`. Debian's `rustc-web`, from which a missing wasm target was built, is 1.96, and that fallback is gone.

| What changed | What it broke |
| --- | --- |
| Cargo builds each unit in `build/PACKAGE/HASH/out`, and has no `deps` | Seven places in tests looked for a C library or a program beside themselves. Cargo tells a test nothing of a dependency's `cdylib`, not even in `LD_LIBRARY_PATH`, so they take the newest |
| The standard library for Windows needs `synchronization` | Linking `libsurefoot_c.a` with MinGW |
| Three new or wider lints | Nine expressions |

The hashes of Skyreach and Walker are the same on Windows, ARM and wasm, and the planted `cos` is still found. On the same code, an input costs the servers 5,692 instructions for 5,698, and the generator 10,578 for 10,554.

## One kit

Eighteen scripts had eight kits of 2,810 lines. The smallest already built on the cluster of `testing/promises`, so it took in what the other nine scripts used, and has 250 lines. No script was deleted.
The price is that a change of that cluster's constructor breaks every script, which happened within the hour. The ported scripts were not run against the builds that had their bugs.

## CI

It took 351 s to build and 947 s to test.

| Change | Expected gain | Reason |
| --- | --- | --- |
| Tests on a simulated clock start when the workspace is built | 90 s | They waited for the examples in the API docs and for the new game, both mostly on one core. The sweep of a thousand seeds then waited for the last of them |
| A studio's small clusters get two cores for four | 65 s | Their 161 tests take 1,227 s in a row, at 0.43 to 0.64 cores for each test program. Two at a time on four cores, all passed but one that lacked an example program |

Both gains are arithmetic. We did not run the simulator beside the timed tests at a low priority, although those leave most cores idle: admission counts any rival on a core, so they could fail by chance.
Leaving the examples out of the build would save 7% of its work, but three tests run one.

## The node's lines

`duplicates` finds almost nothing in the node, and no variant of any request or message is dead. What was written more than once was codecs.

| Change | Lines of the node |
| --- | --- |
| Postcard encodes the peers' rare messages. Appends and acks keep their own code | −118 |
| A load's flags are listed once for gossip | −23 |
| The unit tests share a game, a fleet and a view | −45 |

Postcard's number of the variant is the frame's code, and the shard and the epoch follow the fields, so those messages have not grown. A carried packet stays by hand, since its head would pass the 32 bytes that a link reserves.
A load stays by hand because postcard spends a byte on each of its 13 flags. The compiler no longer says if a new field of it is left out of gossip.
A constructor for `Peer` only moved eight lines to another crate, and was dropped.

## Cycles

The server's hub held the facts, which held the hub. The routes now get the facts beside the hub, and the test of layers has no exception.
Elsewhere, eight pairs of modules imported each other for a constant or a small function, which moved down. Six cycles of two or three files remain in the coordinator, the facts, the store, the view and the wire. No test covers those crates.
