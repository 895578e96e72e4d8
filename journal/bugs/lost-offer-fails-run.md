# `lost-offer-fails-run`: with contact, the lab failed the scenario `lossy`

Mended. A tester, a model, found it.

**How it showed.** 26 to 32 of Hockey's states were undecided in every run, with no fault.

**The cause.** A marked step may go by an offer that is lost on its way, and the checker knew only those that a client had taken.

**The mend.** It goes by [the offers that leaders write down](../decisions/marked-steps.md). With 40 players of Hockey and a view server, `lossy` and `home-networks` pass, with 94,165 and 114,414 states and none undecided. To give the checker each offer before the emulated link drops it was not built: it would miss the offers that are never sent. See [`offers-unsent`](offers-unsent.md) for the cost.

**Test.** `every_state_replays_on_far_links_that_lose_bursts_and_go_away`, in `games/hockey/bin/tests/rink/replay.rs`.
