# `ejection-while-all-are-short`

Open. A throttled server ejects itself onto peers that are throttled too.

## How it showed

With three servers all at 75% of their CPU, one ejected itself in 8 runs of 19. One of those paused for 2.1 s and dropped 134 inputs.

## Cause

By reading: `Controller::note_pass` counts only stops of over a tick, so peers that are throttled in shorter stops say that they are calm.

## Fix

None has been made yet. `Pass::preempted` could count against calm.

## Tests

`a_throttled_server_stays_while_the_others_are_throttled_too`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
