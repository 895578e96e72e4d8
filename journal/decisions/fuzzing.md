# Fuzzing

Nearly every parser stands behind a tag or a checksum, which a fuzzer cannot guess. Fed plain bytes, it would spend all its time being refused.
So the targets hold the keys. Most read their input as a script, against three live workers and real clients: wait, crash a server, log in again,
open a datagram on its way, change it and seal it again. The game is a 70-byte toy, so that the time goes to the engine.

## The runs

libFuzzer through cargo-fuzz, with overflow checks and debug assertions and no sanitizer, one niced core each on a busy machine.
Ten minutes each (`relays`: 560 s); all but `relays` began with what a run of 30 or 40 s had found. `fuzz/README.md` has the command.

| Target | Feeds | Besides panics and hangs, fails on | Executions | Edges |
| --- | --- | --- | --- | --- |
| `players` | A worker's players' port: raw, replayed, and sealed by a player | Any promise broken to a bystander; a stranger getting a state, or more than it sent | 94,478 | 4,130 |
| `peers` | Its peers' port, through the seal and behind it | | 86,593 | 4,472 |
| `recovery` | Checkpoints, logs and offline players, at a restart | | 42,052 | 4,372 |
| `relays` | Both sides of a relay, and a worker's bundles | Any promise broken to a direct player | 114,888 | 3,706 |
| `client` | The client, from a server that may say anything | A tick that falls; sending or waking without end | 8,434,541 | 1,007 |
| `journal` | The store's segments, with good checksums or damaged | Records that cannot be written and read again | 29,791,063 | 328 |
| `token` | Tokens and secrets as text, and sealed claims | A forgery that opens | 20,365,335 | 429 |

Lines reached by all that they kept, by `-Cinstrument-coverage`:

| `client` | `wire` | `node` | `relay` | `store`'s `segment.rs` |
| --- | --- | --- | --- | --- |
| 518 of 519 | 890 of 921 | 3,082 of 3,356 | 247 of 324 | 98 of 113 |

The largest gaps in `node` are the status report, some admin requests and a full cluster.

## What they found

One fault, in the first 22,000 executions. A welcome whose route had no door gave the client a connection that could send nothing, while it
told its caller that a packet was due. The client now waits for a better welcome. The input is `fuzz/corpus/client/welcome-with-no-door`.

## How far to trust that

- The live targets found a new cluster for every input, and manage only 70 to 200 a second. `peers`, `players` and `recovery` were still finding
  new edges in their last three minutes. They deserve hours, and a way to copy a warm cluster.
- Their cluster has one shard, two players and replies saved in memory.
- Peers are trusted, so `peers` asks only that a lie cause no panic. It may well corrupt a session.
- Not fuzzed: the vault's own file format, which is a library's; HTTP; configuration files.
- `cargo test` runs a dozen inputs kept from each run, and 300 random ones. That keeps the targets working; it does not reach the coverage above.
