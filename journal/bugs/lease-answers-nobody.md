# `lease-answers-nobody`

Mended. A leader panicked if a player left memory while its client awaited the lease. No release had this bug.

The simulator's seed 52021548 showed it. It was the only failure in 35,000 fresh seeds from 52000000 at `f0de66c2`, of which 11,000 were Puck's.

The fix of [`skipped-numbers-earn-replies`](skipped-numbers-earn-replies.md) read the session's tick in `awaiting_lease::answer`, and took the session for granted. It now skips a slot that is empty, at no cost.

The test is `a_player_who_leaves_memory_while_it_awaits_the_lease_ends_no_server`, in `testing/sim/tests/seeds.rs`.
