# `contact-stalls-lab`: with contact, a client's outage hung the lab

Mended. A tester, a model, found it.

**How it showed.** A trial of 20 s, in which a few links were away, had not ended after 70 s. The lab then blamed the servers for the pause.

**The cause.** The checker made up to 66 guesses at a state's offers, each with a search of two million steps, and repeated them for 17 states at every offer. That ran on the generator's thread.

**The mend.** A state has one search, by [the offers that leaders write down](../decisions/marked-steps.md). One that lacked an offer is searched again only if a new one lies within its steps. See [`offers-unsent`](offers-unsent.md) for the cost.

**Test.** `every_state_replays_on_far_links_that_lose_bursts_and_go_away`, in `games/hockey/bin/tests/rink/replay.rs`.
