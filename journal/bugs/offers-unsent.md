# `offers-unsent`: with contact, the lab passed runs whose replay had failed

Mended. It hid wrong states, and caused none. A second reader, a model, found it.

**How it showed.** By reading: a failed replay was excused if a mark and any filler lay between two states, as they do at a failover. A cheat's needed no mark.

**The cause.** The checker knew only the offers that clients had heard. It guessed at the others, and excused what no guess explained. For a cheat it wanted the offer after the newest, which has never come when a state is judged.

**The mend.** The checker goes by [the offers that leaders write down](../decisions/marked-steps.md), and guesses at none. A state with more marks than leaders have told of fails the run, also a cheat's. A cheat is excused only if an offer that it can have named is known to be missing, and that is counted as `offer_unheard`.

The first mend kept the guesses beside the files, since a deposed leader's steps are in those too. It still excused a cheat, and by reading would have taken the deposed leader's state from its successor.

**Tests.** `after_a_failover_only_the_successors_steps_replay` and `a_cheats_wrong_state_is_not_excused_by_offers_that_it_cannot_have_seen`, in `testing/check/tests/promises/contact.rs`.

**The cost.** A leader of a game with contact tests one more flag at each step. Without the servers' files, `load` leaves more states undecided than it did with guesses.
