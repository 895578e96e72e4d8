# A review of the cipher's lanes, the replay window and the new `unsafe`

A reader who wrote none of it read all that changed there from `0b8e96f7` to `6891ce4c`. It was a reading: no timing was measured, and no tool explored the threads' orders.
**Nothing unsound was found.** The remarks at the end are small.

## The cipher

| Question | Answer |
| --- | --- |
| Is `lanes/avx512.rs` AEGIS-128L? | Yes. The initial state, its ten updates, both blocks of key stream, the lengths in bits, the seven last updates and the tag are the specification's. Decryption absorbs the plaintext with zeros beyond its end, as `DecPartial` requires. An empty header or body would need no update, and `is_small` leaves both out. The tests compare every length with the library |
| Is a tag compared in constant time? | One instruction compares all four. The two halves are joined before any branch, so only the whole verdict steers anything. `Opened::body` compares keys in the ordinary way, but both are the server's own |
| Is plaintext used before its tag holds? | No. `Opener::get` gives only places that were added and found authentic in this batch, and the other bodies are erased. A stale lane may be opened again, but `added` masks it |
| Can a copy stand for another packet? | It is bound by its place, and the packet is not written to before its turn. `Connection::open` checks the number first, and takes the copy only under the same key and nonce. So a login or a duplicate earlier in the batch is handled as before |
| Can a reply leave unencrypted? | A packet leaves the open group only by `release` and `take_last_packet`, and both encrypt first. The writes of whole blocks end within the packet's own tag |
| Are the nonces the same? | The new builders give the old bytes: the kind, three bytes of fillers, the counter and the tick. The client of [the promises' check](../../testing/promises/README.md), which has its own AEGIS, opens these packets |
| Is a nonce used twice? | A short header needs a tick beyond `replied_tick`. A carried reply that finds no room is encrypted and leaves that tick free, but its bytes are dropped unsent. The check's X5 watches every nonce that its clients get |

## The replay window

`note_header` shifts the window by the gap plus one and sets the gap's bits, for any gap. Bit 0 is never set, so the highest number is never taken again.
A bit is cleared only after its packet has been opened, so a forgery cannot use one up. `step_overtaken` opens a copy, so `handle_duplicate` still finds the packet whole.
It moves no address, confirms nothing, ignores a goodbye and is no sign of life. It does nothing while the shard is stalled or closed, or while the client awaits the lease.

## `unsafe`

| Code | Verdict |
| --- | --- |
| `sys/ring.rs` | Sound. Every pointer comes from `part`, which checks its bounds. The kernel's counter is read with `Acquire` and ours written with `Release`, and both may wrap. `&mut self` keeps each end to one thread |
| `sys/xsk.rs` | Sound. The halves have separate rings and separate frames, and each keeps the memory alive. A frame is lent only for the call of `visit`, and is refilled after it |
| `xdp/queues.rs` | It has no `unsafe`. No wake-up is lost: `has_mail` and `is_waiting` are written and then read crosswise with `SeqCst`. A sorter notifies before it pushes, but under the lock, and a reader that misses the lock reminds itself. So does one that ends its round early |
| `sys/batch.rs`, `address.rs` | Sound. Headers are aimed anew before each call. Control messages are parsed by safe code that refuses a length below a header's, so it always ends. An IPv6 address and a segment's size fill the 64 bytes exactly |
| `sdk/c/src/boundary/rules.rs` | Sound. A table of version 2 is read only up to `migrate`, and the rest is null. A client that was compiled for version 2 is accepted too, which is safe only because `needs_update` fell into the view's padding |

## Remarks

- **The next field of `SurefootView` may overrun a client of version 2.** One byte of padding is left. When the view grows, the client's functions must refuse that version.
- **`step_overtaken` does not ask `catch_up::admit`.** In the 300 ms after a takeover, a client that reorders its own packets can so catch up outside the worker's budget. Its credit still bounds it, so S7 holds.
- **A new owner's window begins open.** It will take once more each of the 31 packets before the first that it hears. Those bring only inputs that the client did send for those ticks, as SECURITY.md says.
- **A thread that loses its core while it sorts a queue holds up that queue's frames for every worker,** and they spin meanwhile. With AF_XDP, workers need cores of their own more than before.
- **On a processor without AVX-512 the lanes' tests pass without running the lanes.**
