# Silent connections stayed open for good

Mended.

## How it showed

Silent and half-sent connections were still open after 100 s. With a limit of 200 descriptors, 250 of them shut out `/healthz`.

## Cause

hyper's limit on headers needs a timer, which nobody had set. Nothing limited a handshake or a body, and a full port refused newcomers.

## Fix

[One listener](../decisions/hosts.md) limits every wait, and evicts the longest idle connection.

## Tests

`crates/http/tests/silence.rs`, and `silent_connections_end_and_do_not_shut_out_the_health_check`, which fails with `f130a716`.
