# `refusal-bars-repair`

Mended. A running server that doubted an old store wrote back none of the confirmed facts that it held, if its last write was a refusal's receipt. An accepted loss then gave those up.

A tester, a model, found it by reading the fix of [`doubt-bars-repair`](doubt-bars-repair.md), and showed it with real processes. The build before that fix loses them too.

## How it showed

`door` is confirmed, and all three servers hold it. Server 1 answers a put that has an `Idempotency-Key` with 412. It is then cut off, while the others confirm `ice`. Those crash with the store, which comes back as an older copy. All three reach the store, and doubt it. After 5 s more, the loss is accepted through server 2. No server then has `door`, though server 1 ran and held it throughout.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`, in which the refused put has no key.

## The promise

"Servers write back those that they have", and "wait until every running server reaches the store" (docs/build/world.md; W1k).

## Cause

`Mirror::repairs_in_doubt` barred the whole repair if the mirror ended in its own server's unwitnessed writes, and nobody seeks witnesses for a refusal's receipt. That relied on the earlier changes' other witnesses, but one that has restarted has only their position.

## Fix

That exception is gone. To excuse only the writes that change no fact would have left the same loss after a change that got 503.

## Elsewhere

A renewal, an acceptance with no edits and a change that got 503 are mended with it.

## Tests

`a_repair_in_doubt_goes_no_further_than_the_mirror_and_needs_no_witness_of_its_last_write`, in `crates/store/tests/stores/facts_given_up.rs`, fails without the fix.

## Cost

A cut-off writer can now bring back [half of its refused change](writer-makes-half-a-change.md). The store must go back, take a rival change, and go back again to before that. Half of a refused change is milder than a lost one.
