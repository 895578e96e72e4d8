# `empty-shard-lacks-facts`: a shard with an empty log steps without confirmed facts

Mended. A tester, a model, found it on real servers at `04a29ea8`. Every server lost its disk during a change of facts, and the loss was accepted. Up to 14 of 60 players then made their first steps without a fact that had been confirmed long before.

A shard waited for its server's facts only if its log said that it had read some. The fix of [`steps-before-first-facts`](steps-before-first-facts.md) has every worker wait for its first facts, whatever its logs say. That page has the tests and the cost.
With it, the tester's script found the fact in all 50,847 states after five such losses.
