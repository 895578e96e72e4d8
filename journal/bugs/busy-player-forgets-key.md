# `busy-player-forgets-key`: a late copy of a command is applied again

Open. A player that is sent over 4,096 commands a minute can forget a key whose deadline is 15 to 55 s ahead. A copy of that command which comes before its deadline is then applied a second time.

A model found it by reading, while it mended [`late-copy-outlives-key`](late-copy-outlives-key.md). Another showed it on real workers in memory, and not with real processes.

## Cause

A player keeps every key for 15 s of play, and only the last 4,096 for a minute (`note_applied`, in `crates/types/src/commands.rs`). A server has a key held only if its deadline is over 55 s ahead (`hold`, in `crates/server/src/http/keys.rs`). Nothing covers the deadlines between. No mend has been tried.

## Test

`a_late_copy_of_a_command_is_known_after_thousands_of_others`, in `crates/node/tests/behaviour/late_copies.rs`, is expected to fail. A copy after 20 s gets the first receipt if 4,000 commands came between, and a new one if 6,000 did.
A mend that has the server hold more keys must add that request to the test.
