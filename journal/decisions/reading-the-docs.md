# Reading the guides as a studio

Somebody who had never seen Surefoot read the README and every page of `docs/`, and nothing else, as a studio's engineer would.
The doubtful points were checked against the source only afterwards. No command in the guides was run, so this says nothing about whether they work.

## What the reader understood

- **What it does.** It runs one deterministic, integer-only `step` for each player, 100 times a second, on the client and on a cluster. Two servers hold each
  state before the client sees it. If one server dies, its players carry on elsewhere within 2 s, with nothing lost and no correction.
- **What it costs.** Four Linux servers and three etcd members in one region. As the pages then stood, 10,000 players took 13 cores, about 1 Gbit/s and a million
  datagrams a second each way, and 4 TB of disk writes a day. Movement must be rewritten in integers, without an engine's physics.
- **What it does not do.** Players do not collide or see each other, and the world does not change. There are no accounts and no combat. Saved players do not survive
  a change of rules. Two crashes at once may need an operator. It has not run in an engine, on a real network card, or in a shipped game.

The README alone gave the first answer and most of the third. The second needed [capacity](../../docs/operate/capacity.md), which the README linked only as the source of a run.

## Stumbles

| Kind | What | Mend |
| --- | --- | --- |
| Missing | The README and "How it works" said "saved", and never that it means memory by default | Said in both, and in the promises |
| Missing | That a new rule or level strands every saved player had to be pieced together from three places | A limit in the README, and [a section](../../docs/operate/operations.md#builds-with-other-rules) |
| Missing | Nothing said that the program `surefoot` is Skyreach's server, and that a studio runs its own | Said in "How it works", operations and the tutorial |
| Missing | The README did not say what running it costs | A paragraph |
| Contradiction | The page on engines let one player crash server after server; S12 allows one | The page was stale: `sdk/host/tests/rover.rs` tests S12 for C |
| Contradiction | That page said that rules which crash while being fingerprinted cannot start; the tutorial, that a server starts | A server starts, and a client ends |
| Contradiction | Safety held "under any fault", and the same page listed faults under which it does not | The first now points to the list |
| Untrue | Every scenario "works for any game". The three `poison` ones need a server with planted bugs and an input of four bytes; the tutorial's game has neither | Said in the list |
| Untrue | The protocol's 50 ticks before fillers were "by default". They are a constant | Corrected |
| Incomplete | The table of faults lacked `await_crash`, and the relay's flags `--browsers` | Added |
| Order | Operations warned twice to stop absent servers before `accept-loss --yes`, both times after the command, which cannot be undone | One warning, before it |
| Two names | The tutorial called followers "backups", and several pages called Surefoot "the engine", beside real backups and game engines | One name for each |
| Used before explained | Map, era, feed, fit, pass, ticket, trail, snapshot, CoDel, the embedded coordinator, `2.0` for a worker, the fleet's probe and floor | Explained where they appear; the glossary has 13 more terms |
| Riddles | "Only silence may cause a move that no budget has agreed to"; "a sealed answer earns 32 packets"; "what a reply tells a state by"; "that, of every state"; "prefer deadlines to countdowns, and rings to shifted arrays"; "with `--yes`, it does nothing unless"; a prediction that "serves as the replay" | Rewritten |
| History | The glossary's "baseline", a commit that no guide used the word for; "a backup from before there were identities" | Removed; reworded |

Two suspicions were wrong. The constants on the page about overload and the list of scenarios looked likely to have drifted, and both matched the source.

## Left as it was

- The README's figures, [performance](../../docs/reference/performance.md) and [capacity](../../docs/operate/capacity.md) were about to be measured again. They cite seven commits and two processors, which a
  buyer cannot compare. The README says "bundled" without explaining it, and tells of goals that were missed, which is history.
- No tool carries saved players over to new rules. A live game changes its rules often, so this was the reader's largest doubt about the product.
- The crate `surefoot` does not export `Buggy`, so a studio needs a second crate of ours to run the `poison` scenarios.
- "Probe" means a packet, a step of the capacity search, and a fleet's test of its machines. "Journal" means both a worker's files and this record.
- S7 allows 2.5 s of catching up, S11 a lag of 2.4 s, and the protocol banks 240 ticks and fills beyond 230. They do not conflict, but nothing relates them.
- The README's table of other products was not checked.
