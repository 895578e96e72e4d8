# Which cipher seals a packet

Every input is opened and every reply sealed, each under its own player's key. At five million inputs a second, 100 ns is
half a core. The packets are tiny, so what counts is the fixed cost, and whether the key is in the cache.

## Measured

One seal and one open of the same message, in place, with 9 bytes of associated data. The key is picked at random for each
message. One core of a 2.3 GHz Xeon with AES-NI and VAES, while other cores were busy. Nanoseconds: the median of five runs,
and the range. `aegis` 0.9.23 and `ring` 0.17; the loop was a throwaway, so that `ring`'s ciphers are no dependency of the wire.

| Body | Keys | AEGIS-128L | AES-128-GCM | ChaCha20-Poly1305 |
| --- | --- | --- | --- | --- |
| 24 bytes, an input | 1 | 143 (136-147) | 222 (221-246) | 403 (391-422) |
| | 50,000 | 134 (134-137) | 279 (267-319) | 461 (454-466) |
| 96 bytes, a delta | 1 | 124 (123-126) | 176 (175-180) | 441 (436-466) |
| | 50,000 | 125 (123-127) | 222 (219-261) | 498 (490-502) |
| 1,210 bytes, a whole state | 1 | 322 (321-323) | 461 (454-464) | 1,753 (1,652-1,871) |
| | 50,000 | 321 (320-389) | 562 (553-613) | 1,801 (1,772-1,821) |

AEGIS takes about half the time of GCM at 50,000 players, and does not slow down as they grow. Its key is 16 bytes, with no
schedule. `ring`'s key object is 544 bytes: 27 MB for a full server, beside 60 MB of states. The loop had the cache to itself,
which flatters the other two. The smaller message is the slower one for AEGIS and GCM; we suppose because it ends in part of a block.

We chose AEGIS-128L. Its 16-byte nonce helped as well: there is room for the kind and 12 random bytes, so any replica can seal a
notice without agreeing on a counter.

## What it costs us

- It is less widely deployed than the other two, and is not in WebCrypto or approved under FIPS. It is in libsodium, and
  all the vectors of `docs/protocol/protocol.md` were opened from Python with `pyaegis` and `blake3`. (`pyaegis` wraps the same C
  library as the crate, so that checks our document, and not the cipher.)
- A repeated nonce gives away the cipher's state. So nonces are never left to a caller's care: a client's counter lives with its
  key, an owner's goes with an epoch that is granted once, and the rest are random.

## Is the build portable?

The crate compiles C with `-maes -mtune=native`, which looked as if a binary would only run on the machine that built it.
It does not: `-mtune` orders instructions and does not choose them, there is no `-march`, and the library picks its routine at
run time (AES-NI with AVX, ARM's AES, or software). We ran the vector test, built on the Xeon, under
`qemu-x86_64 -cpu` `qemu64`, `Nehalem` (no AES-NI), `Westmere` (no AVX) and `SandyBridge`. It passed on all four. ARM was not run.
`-mtune=native` does mean that two build machines may give different binaries.

The crate's `pure-rust` feature would spare the C compiler, but it looks for AES instructions only at compile time. With the
default target it took **7,300 ns** for 24 bytes, 50 times as long. So it is used only for wasm, where a client seals 100 packets a
second and can afford that. Never turn it on for a server.

## Later

On a processor with VAES, the same cipher now runs in code of our own: see [staged-path.md](staged-path.md#the-cipher).
