# `teleport-cannot-free`

Mended. Validation at login locked out players whom a teleport and a release used to free.

A tester, a model, found it in the first fix of [`moved-after-dry-run`](moved-after-dry-run.md). That fix was undone. Its test is `a_player_outside_the_new_level_is_quarantined_at_the_opening_until_it_is_teleported`, in `sdk/host/tests/tally/validation.rs`.
