# Reading the tree as a newcomer

Somebody who had written none of the code started at [ARCHITECTURE.md](../../ARCHITECTURE.md), and followed one input from the socket to the reply.
That path was read closely, as was most of the `unsafe` outside the C client. The rest was sampled, and searched for unused items and dependencies,
long functions, repeated code, and names in documents that the code lacks. A search by name misses a dead item that shares its name with a live one.

The path is easy to follow once found: from the socket to the held reply it is one chain of calls, on one thread.

## What was hard, and is mended

| What | Mend |
| --- | --- |
| The second stop on the map, the worker's loop, named a file that did not exist, and halfway down the paths changed their base | Whole paths, and a test that each file and function on the page exists |
| A direct player's packet went through a type called `Relays`, which the map left out | It is `PlayersPort`, and on the map |
| A door was both an address and the code that rations logins | The code is `Reception` |
| `Context`, `Shard` and `Serving` have their methods in 17 files, and nothing said where | A table |
| Crew, heir, era, mark, word, vault, filler: all used before they are explained | A list of words |
| The map gave `relay` the threads and HTTP that are in `server`, left out `fuzz`, and denied that `check` takes a type from `node` | Corrected |
| Two rate limiters, alike but for the burst | One `Ration`, with the same limits |
| Three disks in memory, each with its own idea of what an `Op` means. Only one minded an append with no checkpoint | One `MemoryDisk`, the strict one |
| 21 libraries had their version in several manifests | Once, in the workspace's |
| Two programs' API pages overwrote those of libraries with the same name | `cargo doc --no-deps --workspace` is silent |
| Three links led to pages not yet written, and only a long chore would notice a planted bug that no longer applied | `cargo test -p xtask` |

The simulator's totals for `--seeds 0..100` were the same, to the byte, before and after the changes to code.

We expected dead code and giant functions, and found one unused parameter. The longest Rust file had 402 lines and the longest function 70.
Clippy now holds functions to 70, and a test holds files to 600.

## What was left

- **Several clusters in memory**: the simulator's, the fuzzers', the crowd's and the relay's. They now share a disk, but not a loop. Each exposes
  something else (edited bytes, one chosen delay, a map set by hand), and the simulator is built on the crowd that one of them tests.
- **Five "wait until" loops** in five test programs. Their limits and periods differ, and sharing six lines would take a crate.
- **Hand-written pieces**: etcd's messages ([why](coordinator.md)), the XDP headers and the timer wheel (both run for every packet), the games' dice
  (no upgrade may change them), and a 15-line table printer in the crowd.
- **Words with several meanings.** A *seat* is a worker's room for a session, an owner's notes on one, a browser's place at a gateway, and a simulated player's number.
  A *probe* is a client's packet, and one run of a capacity search. Both words are in flags or reports, so renaming them is not a tidy-up.
- **`Report` repeats fields of `ServerSide`**, because its JSON is flat and has only some of them.
- **Two versions of `toml`**: the server's matches `figment`'s.

## A second reading: saving and takeover

Another newcomer, with only the tree and no history, explained both as follows.

**Saving.** The leader opens a packet, steps each new input that has credit, and adds it to a batch. It seals the reply at once, and holds it with
the log offset that it reveals. At the end of the pass the batch becomes one entry, and goes to both followers, which ack what is durable and put the
steps off. The commit point is the lesser of the leader's durable offset and the best follower's. The replies up to it leave. A deposed leader throws its held replies away.

**Takeover.** A follower that has lost its leader waits its turn, and holds a pre-vote. It claims the next epoch at the coordinator, and fences the old replica set.
The old leader, or all followers together, have seen every committed entry, and once fenced can commit no more. So the candidate pulls the longest log of the
latest epoch among them, logs its own epoch, and gets that onto another server. Only then does the coordinator name it. Keys and credit are in the log, so clients just resend.

As a test of that, the reader added a counter of commits and one of completed fences, with a test. It passed at the first try, and was not kept.
Every path on the map existed.

| Stumble | Mend |
| --- | --- |
| The map skipped `shard.rs` on the way in, and named `end_pass` for what `flush_log` does | Both are there |
| It made a follower a candidate on claiming. That happens when the placement comes back, and the second follower has a turn too | Corrected |
| "Echo", "flight", "tells it that it is second", "sessions hear of it" | Whole sentences |
| Claim, placement, proof, seed, salvage, route and deferred were never explained | They are on the map |
| *Promise*, *spare*, *transfer*, *backlog* and *placement* each mean two things | The list of words gives both meanings |
| A candidate's `willing` was also true of a leader that had been deposed, and such a move counts as a handover | It is `old_leader_answered`, and the counter says what it counts |
| The comment of `expects_shard` stood on `offered` | Moved |
| Riddles: "has not heard that it is one", "this is how our followers can tell", "likewise", "vouch", and turns 2 and 4 | Reworded |

Left as they are: a *batch* is of datagrams, of inputs or of disk writes. `Serving::is_stalled` means that followers are slow, which is not the glossary's *stalled*.
`Message::Copying` is a candidate's sign of life, and `ShardHealth::Copying` is about offline players. `replica/local.rs` holds `Replica`, and has nothing to do with `LocalSession`.

### The cipher and the short headers

The same reader looked for a flaw in `vaes.rs` and in the short headers, and found none.

| Question | Answer |
| --- | --- |
| Is it AEGIS-128L? | The rounds, the padding and the tag follow the specification. It had been compared only with the library, so `crates/wire/tests/cipher.rs` now holds it against a published vector |
| The tag | All 16 bytes are compared in one instruction, and a forged body is erased |
| The fallback | The processor is asked at run time, and a machine's tests run only one of the two ways to open. With opening forced through the library and sealing on VAES, that vector and the node's traffic still opened |
| A short Input's nonce | It has the whole packet number, from the one counter, and a first byte of its own |
| A short State's nonce | It has the epoch and the tick. An epoch has one leader, once, and `replied_tick` allows one short State for each tick |
| Numbers that start again | `reset_local` has four callers. A login has a new key. A new era, an entering player and an import have no connection. Nothing asserts this, so a fifth caller must take care |
| Replay | An old short Input expands to a number that was seen, or to a wrong one and does not open. A new leader may open an old packet, but its ticks are taken, and its route is old |
