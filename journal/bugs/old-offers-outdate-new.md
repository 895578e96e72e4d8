# `old-offers-outdate-new`: after clocks go back, a returning player meets nobody

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** several rare events: the servers' clocks are set back by 1 to 10 s, and a player logs in again while it is still in memory, as when the store is away.
- **Promise:** `docs/build/contact.md`: players block each other, and a login waits for its first offer for 1.5 s at most. `docs/build/world.md` says that going offline sets a player's time right.
- **What happened:** with the clocks set back by 9 s, such players met nobody for over 7 s. All 6 walked through their guards, in 3 of 3 runs. With the store up they had left memory, and it did not show in 3 runs.
- **Control:** the clocks are left alone, and nobody passes.
- **Cause:** the session keeps its offers while it rests, and they are now dated in its future. `crates/game/src/contact/offers.rs:92` drops them only if that is by over 1,000 ticks, but a login puts time back from 100 ticks on.
  `crates/node/src/serve/input/offers.rs:44` and `:46` then refuse every new offer. The login's fence is dated after them too, so it holds nobody now, and should do so later.
- **Elsewhere:** the client drops its own offers by the same rule.
- **Cure to try:** log `DROP_ALL` whenever a step's news puts the time back.

## Test

[Its script](../../testing/reproductions/contact/old-offers-outdate-new.py), which is expected to fail.
