# `lab-accuses-sound-servers`: on links that lose bursts, the lab reported violations that were none

Mended. A tester, a model, found it.

**How it showed.** Hockey at round trips of 250 to 400 ms had 5 to 12 violations of S5 and C1 in every run, with no fault.

**The cause.** The checker took the offers that a client had heard for complete, though a step could have been forced to one that was lost.

**The mend.** It goes by [the offers that leaders write down](../decisions/marked-steps.md), and never takes a client's for those of a marked step. A search that runs out of steps is undecided, and no violation. See [`offers-unsent`](offers-unsent.md) for the cost.

**Tests.** `every_state_replays_on_far_links_that_lose_bursts_and_go_away`, in `games/hockey/bin/tests/rink/replay.rs`, and `a_state_whose_offers_nobody_tells_fails_the_run`, in `testing/check/tests/promises/contact.rs`.
