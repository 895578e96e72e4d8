# Replaying steps whose offers no client heard

**The problem.** A filler among bodies goes by offers that are sent to nobody, once the client has left. The checker [excused such states](contact.md#what-the-checker-can-know) as `offers_unsent`, and so every read-back in a crowd went unjudged. A second reader found that any filler would do for the excuse, and that late states were not even held to the game's limits.

| Option | Verdict |
| --- | --- |
| Take no offers after a goodbye | Not built. It weakens contact to suit a test, and does nothing for a client that falls silent |
| Go on sending offers to the last address, and have the lab listen | Not built. A failover loses the address, and a partition the offers |
| A read of the API lists old offers | Not built. They would have to outlast a player's rest and eviction, and a killed leader's memory |
| **Each worker appends the offers of a marked step to a file, before that step can be saved** | It survives a kill. The simulator's leaders already told the checker the same thing. It costs a write for each pass with a mark, and the lab must be able to read the folder |

The setting is `marked_steps`. It is off because the files grow without limit. `trial` sets it for a game with contact. `load` takes the folder as a flag, and `fleet` has no way yet, so a game with contact fails there as undecided.

A state may now be undecided only if fewer steps were told than it has marks, and an offer is missing from those that were heard. That fails the run. States from before or after an era get the same guesses as any other, and the limits of motion if those fail.

One run had 60 Hockey bots who came and went, half of them without a goodbye, at 100 ms with 1% loss and through the kills of a view server and of an owner. All 71,165 states replayed. The same run with the files put elsewhere was cut off after 100 s, on crowded cores, and was not repeated.
