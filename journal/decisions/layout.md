# One crate to import, and the apparatus apart

**The problem.** At `087c4b6`, 17 crates lay side by side in `crates/`, and nothing told the ten that ship from the seven that test them. The smallest game
imported four. `cargo test -p surefoot-node` ran four unit tests, because the node's behaviour was tested inside the fuzzer's crate, and the engine's
end-to-end tests lay under the sample game.

**The facade.** `surefoot` only re-exports. The rules need no feature, so a game's library still builds for wasm and compiles no server. It leaves out what
`surefoot-game` holds only for the engine, such as prefetching and the rate limiter.

**A trap on the way.** The lab's library declared mimalloc as the global allocator. That was harmless while only a lab's program named the library. Cargo turns features on
for a whole package, so through the facade a game's server links the lab too, and would silently have changed its allocator. Now each lab's program declares it, in two lines.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do the end-to-end tests go? | The files are in `testing/end-to-end`, and the package that builds the programs lists them | A package of their own. Cargo builds a program only for the tests of its own package, so they would run stale programs, or have to call Cargo themselves |
| Who owns the in-memory cluster? | The node's tests. The fuzzers include the same files by path | A crate for three private files, which would need a public interface |
| How does the testbed reach AF_XDP's insides? | `surefoot_net::wiring` exports three types | A feature of `surefoot-net`, which would have left the lab's code in a product crate |

Nothing here was measured: no engine code changed.
