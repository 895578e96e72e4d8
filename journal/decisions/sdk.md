# What a studio installs

A game of one's own worked, but only from inside the repository. The crates had no versions on each other, so `cargo package` refused them. A small game copied a socket loop of 67 lines.
The browser's client knew only Skyreach, the C interface had no views, and the guides said "integers only", which rules out every physics library.

## One player under every binding

The C library and the browser each had their own sum of the client's events, and only the browser had views. Bevy and the tutorial would have been a third and a fourth copy.
Now `Player` joins the client, the watcher and the neighbours, and `UdpPlayer` adds sockets and a clock. Each binding only changes types and units.
A view server's packets begin with bytes that the client's never do, so one socket serves both. The guide had advised two.

## The browser: no `wasm-bindgen`

| Option | Why not |
| --- | --- |
| `wasm-bindgen`, as before | It cannot export a generic type, so a macro would hold the whole binding. Its command line must match the crate's version exactly, and it writes JavaScript for each game, which a published npm package cannot import |
| The C interface, built as wasm | JavaScript would have to know the layout of every struct, and of the game's own state and input |
| **Two exports, and JSON in one buffer** | Chosen |

A studio needs only Cargo, the npm package is the same for every game, and Rust follows no pointer. The price is JSON on each call, a few times a tick. The old binding already passed its snapshots so.
Skyreach's page now also asks for each point of its terrain that way. That has not been measured apart from the browser's tests, which pass as before.

## Floating point

The rule "integers only" was more than the problem needed: the basic operations are exact everywhere, and only the libraries differ. So the question was how a studio finds out that it has called one.

- **Comparing two hashes** says only that something differs, and would run the bots in wasm too, where a bot's own harmless `cos` would be a false alarm.
- **A lint** sees neither into dependencies nor a NaN.
- **Replaying a script** was chosen. The native build plays, and wasm is given only the inputs and commands. The first state that differs is named.

It runs in Node and not in an embedded interpreter, because Node has the browser's engine, and the page needs `npm` anyway.
Rapier 0.36 with `enhanced-determinism` matched wasm, ARM and Windows at the first try, over 144,000 states. With its rollbacks that run took 235 s under QEMU, so the test that stays hashes 60,000 states with none.

## Packages that are in no registry

We do not own the names on crates.io or npm, so a template that asked a registry for them could fetch a stranger's code. `cargo surefoot new` only ever writes paths.
A `[patch]` table would have left the packaged manifests untouched, but puts twenty lines in each game, and Cargo warns of each that the game does not use. So the unpacked crates get paths to each other.
The template's rules and programs are links to Puck's files, so the tutorial's tests cover them and they cannot drift.

## The image

The old Dockerfile compiled in `rust:1.95` and ran on `debian:bookworm-slim`. It had never been built, and a test of it would depend on a registry.
A static glibc has a licence's conditions to meet, and musl has another allocator than the one that we measured. So the image starts from nothing, and holds the program that was built outside it with the
libraries that `ldd` names. The price is that it has no shell, and that a fix to glibc means building it again on an updated machine.

## Wrong guesses

- The Windows DLL was expected just to run under Debian's Wine 8.0. Rust's standard library imports `bcryptprimitives.dll`, which that Wine lacks, so nothing loads. The tests build a stand-in with its one function.
- The old socket code went on after only one of Windows's errors, the report of a closed port. Windows also reports an oversized datagram as an error, which would have ended that frame's reading. Now only an empty queue ends it.

## Left open

Rules in C cannot set an appearance or hide a player. Nothing has run in the Unity editor, on Windows itself or on a real ARM processor. PostgreSQL's image has still not been built.

`cargo xtask test-sdk` took 765 s on 13 shared cores, with other people's crates already compiled everywhere but in the new game, which alone took 325 s. It has not been timed on a fresh machine, nor run by a user who is not root.
