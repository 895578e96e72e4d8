# `recorded-logins`

Mended. Someone who replayed 250 recorded Joins could use up a worker's rate limit for logins.

A reader, a model, listed it among the holes that `SECURITY.md` admitted.

Each replay had a limit of its own, but their sum had none. All requests that have been answered before now share 2,500 a second (`node/src/serve/gate.rs`). A client's own repeats are new requests.

The test is `hundreds_of_recorded_requests_get_a_small_part_of_the_rate_limit`. Sixteen real accounts can still use the limit up.
