# `silent-exit`

Open. A step that ends the process without a signal ends every server in turn.

## How it showed

With `_exit` in a step, one player ended servers 17 times in 12 s, and half of the shards or more stayed stalled.

## Cause

No handler runs, so no report is written and no disk is sealed. The client takes its input to each next leader.

## Fix

None has been made yet. The call in progress could be kept in a mapped file, and reported at the next start.

## Tests

`a_step_that_ends_the_process_without_a_signal_costs_one_server`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
