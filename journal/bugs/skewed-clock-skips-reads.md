# `skewed-clock-skips-reads`: one server's clock makes views skip reads that rewinds use

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer, and a small one. **It takes** one server whose clock is about 25 ms from the others'.
- **Promise:** N4. `docs/build/rewind.md`: "The first 16 are drawn on the very same lines".
- **What happened:** 2 to 3% of the drawings of twelve dodging players were over 10 cm from their rewinds, and up to 25 cm, in 5 of 5 runs. No view was lost, but they came 19.4 to 19.8 times a second.
- **Control:** the same shim (`skew.c`), with no offset. 0 of 4,680, and 1 mm at worst. An offset of 10 ms did no harm either.
- **Cause,** by reading: servers read by their own wall clocks (`crates/server/src/http/view_feed.rs:176`). The gathering at `crates/cli/src/view/feed.rs:162` lasts 20 ms, so there are two snapshots in each round.
  `crates/view/src/watchers.rs:291` lets rounds of views slip later at once, and earlier only slowly. They slip from one snapshot to the next, and some shards' reads are then in no view. An unseen read may not be a bend (`trail.rs`).
- **Elsewhere:** a server that is further from the view server, or slower, should do the same. In slowed time on crowded cores, up to 1% of drawings were off too, by up to 50 cm, at 17 to 19 views a second.
  With two snapshots a round, a trail of 16 also spans only 0.4 s.
- **Cure to try:** time the reads by the cluster's date. Let a skipped read be a bend, after asking `may_see` about it.

## Test

[Its script](../../testing/reproductions/views/skewed-clock-skips-reads.py), which is expected to fail.
