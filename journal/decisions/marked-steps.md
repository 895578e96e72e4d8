# Replaying steps whose offers no client heard

**The problem.** A filler among bodies goes by offers that are sent to nobody, once the client has left. The checker [excused such states](contact.md#what-the-checker-can-know) as `offers_unsent`, and so every read-back in a crowd went unjudged. A second reader found that any filler would do for the excuse, and that late states were not even held to the game's limits.

| Option | Verdict |
| --- | --- |
| Take no offers after a goodbye | Not built. It weakens contact to suit a test, and does nothing for a client that falls silent |
| Go on sending offers to the last address, and have the lab listen | Not built. A failover loses the address, and a partition the offers |
| A read of the API lists old offers | Not built. They would have to outlast a player's rest and eviction, and a killed leader's memory |
| **Each worker appends the offers of a marked step to a file, before that step can be saved** | It survives a kill. The simulator's leaders already told the checker the same thing. It costs a write for each pass with a mark, and the lab must be able to read the folder |

The setting is `marked_steps`. It is off because the files grow without limit. `trial` sets it for a game with contact. `load` takes the folder as a flag, and `fleet` has no way yet, so a game with contact fails there as undecided.

A state may now be undecided only if fewer steps were told than it has marks, and an offer is missing from those that were heard. That fails the run. The limits of motion still judge such a state.

## Without guesses

The checker at first kept its older guesses beside the files: each leader's word in turn, and then up to 66 places at which an unheard offer might have begun. They were needed because a deposed leader's steps are in the files too. A step now names its leader's epoch, and each leader also writes its first step of every player. That voids the earlier leaders' steps from that tick on, so each step has one set of offers and each state one search.

| Option | Why not |
| --- | --- |
| For each count of marks, take the latest leader's step | A command that resets the player resets that count |
| Also write down every step that sees a new offer, for the sake of cheats | It is a fifth copy of every offer, in the trials that measure capacity |

Where no leader tells, the checker makes one try with every offer that the client has heard. So `load` without the files leaves more states undecided than it did.

## Runs

One run had 60 Hockey bots who came and went, half of them without a goodbye, at 100 ms with 1% loss and through the kills of a view server and of an owner. All 71,165 states replayed. The same run with the files put elsewhere was cut off after 100 s, on crowded cores, and was not repeated.
