# A quick build, and one pool of tests

## The problem

At `f130a716`, a release build took 60 CPU-minutes, `.ci/run` 47 minutes, and a studio that changed one constant waited 82 s. Those three figures are from a slower processor than
the rest of this page, which is an AMD EPYC with 32 virtual cores. Timing single calls of `rustc` found the causes:

- Thin LTO optimised the whole server again for each program, and a plain build made five programs.
- `serve::run<G>` called `block_on`, so each game compiled h2, hyper, tokio and axum again.
- The runner took one suite at a time, and the SDK's builds began only after the last. The 137 end-to-end tests of the server shared one mutex, though each used about 0.3 of a core.

The first guess had been the node's generic code. It is 4% of the server.

## The release build

| Change | By itself |
| --- | --- |
| `block_on` moved into functions that are not generic | One server's program, without LTO: 183 CPU-seconds before and 97 after, and 24,945 instantiations before and 12,222 after. One run each, on the slower processor |
| `surefoot-buggy` and `surefoot-brittle` need a feature that only tests turn on | Two of five programs fewer. Not timed apart from the first change: with both, a cold build took 32.6 CPU-minutes |
| No LTO | 32.6 CPU-minutes before and 23.6 after, and 122 s before and 103 s after. One run each |

CPU time here is user and system time together.

LTO could go only if that cost an input less than 2%:

| | Thin LTO | None | |
| --- | --- | --- | --- |
| Instructions an input, servers, as `cargo xtask cost` counts | 6,600 | 6,623 | +0.35% |
| The same, the generator | 9,950 | 10,021 | +0.7% |
| Nanoseconds an input, median of ten runs in turn | 885.5 | 891 | +0.6% |
| The range of those runs | 854 to 992 | 862 to 1,196 | |

The times are of one worker that replays a tape of its share of 25,000 sessions, on an idle machine. Both builds sent the same bytes. The hot path is generic, so it is compiled in the
game's crate, where the compiler sees all of it anyway. The bench leaves out the sockets. A first try on a shared machine ranged from 2,067 to 2,933 ns, and showed nothing.

A profile `dist`, with LTO for shipping only, was not built: what is measured should be what is shipped, and it would have bought nothing.

The two test servers could have become examples, or a package of their own. But Cargo gives a test only its own package's programs, and `--test server` builds no example, so a test could have run a stale one.

## An edit of the node

The dev profile has no debug information, and `opt-level = 1` for the server, the store and the coordinator. One more line in `handle_inputs` gives a linked server in 9.6, 11.1 and 12.6 s on four cores.
A changed constant in `tuning.rs` took 9.7, 11.0 and 11.7 s on 32 cores, and at `f130a716` 7.1, 11.0 and 12.0 s. So a small edit has gained nothing: Cargo's incremental dev build was that quick already. The long waits were release builds.

Killing `rustc` in mid-build left the server's incremental state broken once: the link failed with "undefined hidden symbol", from the LTO that rustc does within a crate. `cargo clean -p` and removing `target/debug/incremental` mended it.

## The tests

Cargo-nextest gives each test a process. The rigs already took their addresses from the process ID, so the four mutexes and the lab's semaphore could simply go. Plain `cargo test` would now start
clusters on the same addresses, so `.cargo/config.toml` has it run one test at a time. The seven files of tests in JavaScript join the pool through `xtask/tests/scripts.rs`.

The weights are what the old locks allowed, or more: four cores for a cluster under the lab as before, and two for one with a few clients, which on two cores is one at a time as before.

Before, the test programs listed 1,233 tests. After, nextest ran 1,245: those, the seven files, and five new tests. No test was removed or changed in what it asserts. Two things moved into the stage of building, because they compile:
the first four commands of `new-game.test.js`, and the comparison of C's floating point under Wine. Walker now plays in the profile `quick`, and its hashes are still checked in `release`.

| `.ci/run` on a fresh machine, with every install | Building | Testing | In all |
| --- | --- | --- | --- |
| All builds at once, then one pool | 351 s | 423 s | 13 min 4 s |

In the first run all 1,245 tests passed, and rustdoc found one bad link. Its record showed what the pool gains by itself: the server's suite adds up to 1,081 s, which the mutex would have run in a row, and took 265 s beside other tests.
It also showed two mistakes in the order. Each test of the simulator and the model had the whole machine, for 103 s in all, though many use one core. And a test of 72 s started near the end.
Now the tests on a simulated clock share the machine first. The sweep of a thousand seeds takes every core, so it separates them from the timed tests, of which the longest start first.

On two cores, the 214 tests of `testing/end-to-end` all passed, in one run of 33 minutes. The rest of `cargo xtask test` was not tried there.

## A studio's loop

`cargo surefoot play` builds with a profile `quick`: release, at `opt-level = 1`, incremental and with no LTO of any kind. The page's wasm builds beside the server, where it used to come first. It takes 3 s, as the server does, so that saves about 3 s.

From the command to the first replies to bots, after one changed constant, on four cores of a busy machine: 9.9, 6.0, 8.4, 6.3, 6.1, 5.9 and 5.8 s. Of that, 2.4 s is the cluster's start and the bots'. The two slow runs were each the first after a pause.
The first build takes 204 s on those cores.

The dev profile was the obvious choice, and is wrong. It checks for overflow, so the server would panic where the page's wasm and a shipped server wrap. And a game from the older template has no profile, so its server would have been unoptimised.
`play` tells Cargo only that `quick` inherits `release`, so such a game builds as it did.

`--fresh` belongs to `up`, which holds the directory's lock and knows which parts are the world. It removes those and nothing else, so a wrong `--dir` costs little.
