# `skipped-numbers-earn-replies`

Mended. A client that skipped packet numbers got up to ten times its limit of replies.

A tester, a model, found it with real processes. It sent 1,000 empty Inputs a second, each after a gap of 12 numbers, and got 152 to 347 whole States a second where the limit is 33.

Each gap passed for the end of a silence. That has the lease renewed and then a State sent, which ignored the reply timer. So did the State that a repeated Join gets.

Both now wait for that timer unless they have a new tick (`HotSession::may_tell`). A client that waits asks for no further renewal, so that traffic is bounded too.

The tests are `skipping_packet_numbers_earns_no_more_replies` and `repeating_a_join_earns_no_more_replies`, in `crates/node/tests/behaviour/suspects.rs`. An ordinary input pays nothing.
