# `given-up-put-lands-late`

Mended. A request that its backend had given up could arrive later, and undo a change that had been confirmed since.

It was a known limit, with no test. A tester, a model, showed with real processes how little it takes.

## How it showed

A backend put 40 facts over connections that were cut for about a second. It timed out, closed them, put the same values through another server, and then later ones. When the cut ended, TCP delivered the first requests, and all 40 facts went back. That showed in 4 runs of 5.

## Cause

A late request has the very bytes of a new one. `Surefoot-Not-After` could tell them apart, but it was an option, and it was judged only as a request came in. A key helped only if a repeat with it had succeeded, so even `AdminClient` left a live try behind whenever a call failed.

## Fix

Every request that a late copy could make harmful now needs a deadline, and gets 428 without one. The deadline is looked at again just before the act. [The decision](../decisions/deadlines.md) goes through each request, and has the options that lost and what is left.

## Elsewhere

The same held for commands, kicks, deletions of players, releases, imports and operators' words. All come under the one rule.

## Tests

| Test | Shows that |
| --- | --- |
| `testing/end-to-end/server/deadlines.rs` | Each route refuses a change with no deadline, or after it. A server stops trying at the deadline |
| `no_try_of_a_call_that_has_failed_acts_afterwards`, in `late_words.rs` there | The client waits its tries out |
| The last three in `games/puck/bin/tests/world/late_copies.rs` | The same for facts |
| A17 of [the promises](../../testing/promises/LIST.md) | The refusals hold while servers fail |

## Cost

A backend that speaks HTTP by itself must add one header. `AdminClient` asks for the time once in ten seconds, and takes up to 15 s to fail if a try got no answer.
