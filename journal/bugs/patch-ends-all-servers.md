# `patch-ends-all-servers`

Mended. A patch that changed only `extrapolate` passed its dry run, and then no server stayed up.

A tester, a model, found it. The dry run caught the panic in the extrapolation's fingerprint, and the workers did not.
[`extrapolate-ends-servers`](extrapolate-ends-servers.md) has the cause, the fix, the tests and the cost. A worker now runs none of the game's code as it starts.
