# The disk: a journal of our own, and a library for offline players

When "saved" means "on disk", a worker syncs a few KB about every millisecond and replies wait for it.
The disk's threads share the worker's core, so a sync costs both latency and sessions. A restarted
server may also offer its disk as proof in a takeover, so a disk that has lost anything must know it.

All figures are from one VM (ext4 on virtio, write-back cache), pinned to one core, with other work
on the machine. They compare options. They say little about another disk.

## What a sync costs

First, a throwaway C loop: 1,000 writes of 3,000 bytes (4,096 if direct), each synced. Two runs, in µs.

| The file | Median | p99 | CPU per sync |
| --- | --- | --- | --- |
| Grows with each write | 282, 253 | 465, 367 | 81, 72 |
| Preallocated with `fallocate` | 248, 241 | 387, 335 | 63, 59 |
| `fallocate`, `O_DIRECT`, `O_DSYNC` | 252, 265 | 341, 369 | 67, 70 |
| Written before | 166, 173 | 292, 310 | 39, 48 |
| Written before, `O_DIRECT` | 124, 145 | 258, 266 | 24, 29 |
| Written before, `O_DIRECT`, `O_DSYNC` | 141, 155 | 257, 315 | 28, 29 |

Preallocation buys little: the first write to each block still changes metadata. Writing over old
blocks is what helps. So old segments are renamed and reused, and never wiped.

Then the store itself, from `submit` to `Synced`, with
`taskset -c 20 target/release/examples/sync_cost DIR [PARKS]`. A run has five rounds of 2,000 batches.
The first grows new files and the last three reuse them. Ranges cover every such round, in µs.

| | Runs | Median | p99 | Worst | Journal CPU per sync |
| --- | --- | --- | --- | --- | --- |
| New segments, direct | 3 | 286–312 | 463–539 | 3,958 | 88–106 |
| Reused, direct (chosen) | 3 | 174–274 | 367–777 | 39,179 | 52–87 |
| New segments, buffered | 2 | 310–327 | 559–2,656 | 60,994 | 94–111 |
| Reused, buffered | 2 | 167–212 | 343–721 | 6,127 | 50–62 |
| Reused, direct, 5 parks a batch | 1 | 195–206 | 546–2,183 | 9,328 | 61–68 |

The bare loop promised that direct writes would save a third of the CPU. In the store they save
nothing that we can measure, and their slowest rounds were slower. They stay only because they keep
a journal that nobody reads out of the page cache. A thousand syncs a second cost 5 to 9% of a core.

A park costs the vault's thread 20 to 25 µs. The vault has its own thread and commits once a second,
but it shares the device and the core: at 5,000 parks a second the median held and the p99 did not.
The process's peak memory was 13.6 MB without parks and 17.3 MB with 50,000, reopening included.

## Why the files look as they do

- **One frame per sync, on a block of its own.** Sharing a block would let a torn write harm a frame
  that was already synced. The price is up to 4 KB of padding a sync.
- **Frames are numbered and carry the directory's random stamp.** Leftovers in a reused file have lower
  numbers. A higher number after a bad frame means damage. A player cannot forge a header in a payload.
- **A head file.** Checksums cannot tell a damaged last frame from a torn one, or notice that the last
  segment is gone. The head records how far the journal and the vault reach. It is written after each
  sync without a sync of its own, which would double the cost.
- **The vault trails the journal.** It sees only synced frames, so it is never ahead after a crash, and
  a segment stays until the vault has committed its parks. Reads wait for the sync before them.
- **redb** is maintained, pure Rust, has a bounded cache (2 MB here) and verifies its pages on opening.
  We measured no other library. Opening reads the whole vault: 139 ms with 50,000 players, against 29 ms
  with none, so a worker with millions of offline players will take seconds to start.
- **Damage empties the whole directory.** Salvage would produce a copy that looks whole and is not.
  The other replicas have the data, and the files stay in `quarantine/`.

## What it cannot notice

- A whole directory put back as it once was. Takeover allows for one such disk (`model-check.md`), and checks more against [a floor](../bugs/two-old-disks.md).
- After a loss of power the head may lag by the kernel's write-back delay. If the very last synced
  frame is *also* damaged, with [its copy](../bugs/two-rotten-frames.md), or the newest segment lost, that passes for a torn tail.
- With the head and every segment deleted, the directory passes for new, and starts empty with no error.

## How it is tested

`cargo test -p surefoot-store` runs random scripts against a model in memory, tears frames at any byte
in either direction, and flips, cuts, removes and swaps files. It also passed once with 600 cases a
property. The full disk in the tests is `/dev/full`. By hand, a tmpfs of 40 KB, 3 MB and 12 MB each
gave "No space left on device" as a clean error. These tests cannot see a missing `fsync`.

We planted seven bugs, and the tests caught six. The seventh, replaying frames that the vault already
has, turned out to be no bug: replayed in order, they end in the same state.
