# Identity: what must be the same everywhere, and never deleting what cannot be read

## The problem

Two things went wrong when the cluster was tried from outside, at `087c4b6`.

- A field was added to the state, and `VERSION` was not raised. The servers could not parse their checkpoints and deleted them.
  After going back to the old binary, 1 player of 101 was left.
- A game read a level file in `Game::new`. Servers with different files formed one cluster, and a failover moved a player 12 km.

Both had one cause: the cluster knew a game only by a name and a number that a person had to remember to change.

## The identity

`Identity` is one plain value of 34 bytes: a hash of the name, the version, the sizes of the three types, a hash of the world's seed and file,
and a fingerprint of the rules. It is in the coordinator's cluster record, in each disk's `identity` file, in each backup and lab record, and in
every Join. The parts stay separate, where one hash would be shorter, so that a refusal can name the part that differs. It belongs to one `Game`
type and holds no global, so a build that carries two versions of the rules will simply have two.

| For the rules | Why not, or why |
| --- | --- |
| Hash the binary or the source | Differs between the server, the wasm client and the C client, and at every harmless rebuild |
| A derive that describes the state's fields | More for a studio to write, impossible for C, and blind to a changed rule |
| The determinism test's hash | Needs `Playtest`, which servers and clients do not have, and takes 144,000 steps |
| **Hash the states of a short fixed run** | Chosen. It needs only `Game`, and sees moved fields too, as it hashes bytes |

We changed every second integer constant of Skyreach's rules by a tenth plus one, one at a time, and looked whether the fingerprint moved.
The times are medians of 21, from one optimised development build on a heavily loaded machine.

| Run | Steps | Time | Changes caught, of 30 |
| --- | --- | --- | --- |
| **8 players, 16 inputs each** | 4,224 | 1.3 ms | 20 |
| 32 players, 128 inputs each | 135,168 | 60 ms | 20 assumed, and 3 of the other 10 |

We had guessed that a longer run would catch nearly everything. It does not: four of the seven that it still misses shape the islands in the sky,
which players with random inputs do not seem to reach. So we kept the short run. **The fingerprint is a net under `VERSION`, not a proof.** It also cannot see
two fields of one size that swap places and hold equal values throughout the run.

For the same reason the world is not left to the fingerprint: a level that differs far from the spawn would pass. The engine reads the file, hashes
it and hands the bytes to `Game::load`. We rejected a `world_hash` method, which a studio could forget just as it forgot `VERSION`. The world is one
run of bytes, not a directory, because that crosses the C ABI and reaches a browser unchanged. Nothing can stop a game from still opening a file in
`new`; the tutorial says not to.

At 1.3 ms each, 100,000 clients would spend two minutes on fingerprints. A cache in a static would have to be keyed by type, seed and file. Instead
`Client::new` takes a `Loaded` game, which carries its identity and is cheap to share. The C ABI keeps the last one in its `SurefootGame`.

A panic in the run is caught and hashed as an outcome, so one bad input does not stop a server from starting. At first a loop in the run hung the program
without a word, and a game that looped on one value of the stick in 256 could not start at all. Now the run has a thread of its own, and ends at a call that
has crashed or has not returned for 3 s. The fingerprint is the hash up to that call, which is the same on every machine. A server makes the thread jump out,
as its watchdog does for a worker. A client is portable code and cannot, so it leaves the one thread spinning; that is why the run ends and does not skip the input.

| Instead | Why not |
| --- | --- |
| Feed the rules only inputs that the game supplies | A game that supplies none, such as any in C, would have a fingerprint that is blind to its inputs |
| Let only servers make the run | A client with other rules would play on with corrections, where it is now told why |
| Stop with a message | A bug that costs one player under S12 would keep the whole fleet from starting |

A client still ends on a crash in the run, and a browser, which has no threads, on any failure. A game in Rust can steer round that with `Game::sample_input`.

A backup from `087c4b6` has no identity. `restore` checks its name, version, seed and size of state, and says what it could not check. A sample is in the tests.

## Every place that deleted

| Where | Was | Is |
| --- | --- | --- |
| A checkpoint or log that does not parse at start | The shard and its offline players were deleted | Both are written to `quarantine/N` first |
| A follower to whose copy the log does not apply | The same | The same, with the bytes that failed |
| A second damaged disk | Deleted the first quarantine, even one that a crash had just interrupted | Each has a number, and only an operator removes one |
| A vault whose head and segments were all gone | Was taken for an unfinished creation, and deleted | Is quarantined |
| An offline player that does not parse | Was kept, and logged with no name | Is kept, and logged by shard and session |
| A follower that its owner has released | Deletes its copy | Unchanged: the owner has named others that hold it |
| Retired segments, and a torn last frame | Are reused | Unchanged: a later checkpoint covers them, or they were never synced |

The worker hands the unreadable bytes to the disk in one op, `Quarantine`, which goes through the journal like any other. The vault's thread syncs the
files before it removes the players, so a crash in between only writes them twice. Leaving the players in the vault would have been simpler, but
the next snapshot would then have been merged with records that nobody trusts.

What remains: quarantines can fill a disk, which then fails loudly; no tool reads one back; and an offline player that passes its checksum but does
not parse keeps its shard from being backed up or copied from that server.
