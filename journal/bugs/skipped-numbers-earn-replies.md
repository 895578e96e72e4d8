# `skipped-numbers-earn-replies`

Open. A client that skips packet numbers gets up to ten times its limit of replies.

A tester, a model, found it with real processes. It takes one logged-in client.

## How it shows

A client sends 1,000 empty Inputs a second, and skips 12 packet numbers before each. It got 152 to 347 whole States a second that had no new tick, and three to five times the bytes that it sent. This showed in 4 runs of 4. Without the skips it got 31 or 32, in 3 runs of 3. By reading, the rate is that of the lease's renewals, so idle servers would give more.

## The promise

"A packet that brings no step costs one decryption. It earns at most 33 replies and 100 notices a second" (SECURITY.md).

## Cause

Each such packet counts as the end of a silence (`count_unanswered`, crates/node/src/serve/hot_session.rs). `awaiting_lease::add` then makes the worker ask its peers for a renewal, and `awaiting_lease::answer` calls `reply_unasked`, which ignores the reply timer. So one client also drives traffic between servers.

`finish_login` (serve/handshake.rs) has the same gap: 450 repeated Joins a second earned 124 whole States a second, in one run.

## Proposed cure

Let every State that has no new tick wait for the one timer of 30 ms, whatever caused it.

## Test

[Its script](../../testing/reproductions/guards/skipped-numbers-earn-replies.py) is expected to fail. It shows only in some runs.
