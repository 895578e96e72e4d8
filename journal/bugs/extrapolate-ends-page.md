# `extrapolate-ends-page`

Mended. A sound `extrapolate` made the game's wasm trap as the page loaded.

A tester, a model, found it. The fingerprint gave the function values that no state has, and wasm cannot catch a panic.
[`extrapolate-ends-servers`](extrapolate-ends-servers.md) has the fix, the tests and the cost. A function that panics on a real step of that run still traps, as a step would.
