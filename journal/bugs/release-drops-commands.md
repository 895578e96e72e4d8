# `release-drops-commands`

Mended. `release --accept-loss` discarded the commands and kicks that were confirmed in the quarantine.

## How it showed

A tester, a model, found it. Four players said goodbye just before their owner was killed, and their steps did not replay. Each was sent a command and kicked. After the release, the commands were gone and the old tokens logged in.

## Cause

Giving up steps lowered the session's tick. If the store had a row from among those steps, that row then counted as later, and the session was evicted unwritten.

## Fix

The leader reads the row before it gives anything up. If the session's history has passed through that row, the session goes back only as far as the row's state, and keeps all else. `rescue::lift` does the same for `save-disks --accept-loss`, and a later run with a worse disk no longer replaces that result.

## Elsewhere

A deletion or an import of such a player takes the same path. Any other eviction for a later row drops no confirmed kick: that row comes from a history with all that the session had committed.

## Tests

`giving_up_steps_keeps_what_was_confirmed_in_the_quarantine` and `a_rescue_that_gives_up_steps_keeps_what_was_confirmed_in_the_quarantine`, in `crates/node/tests/behaviour/other_rules.rs`.

## Cost

None.
