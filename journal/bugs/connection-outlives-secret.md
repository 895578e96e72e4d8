# `connection-outlives-secret`

Mended. A connection to `surefoot store` went on working after its secret had been removed.

A reader, a model, listed it among the holes that `SECURITY.md` admitted.

Only the handshake looked at the secrets. Each connection now watches them, and ends when its own is gone. A server that has a newer secret connects again.

The test is `a_connection_ends_with_its_secret`, in `crates/store/tests/stores/embedded.rs`.
