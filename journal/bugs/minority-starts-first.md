# `minority-starts-first`

Mended. If most of the servers that started first shared one wrong clock, `/v1/time` and tokens went by it until the others started.

A tester, a model, found it with real processes. It takes two wrong clocks of five, and a restart in which those and a third start first.

## How it showed

A right server's `/v1/time` was an hour ahead, in 5 runs of 5. `9f52cbd2` has it too.

## The promise

Of wrong clocks, "A minority is outvoted" (SECURITY.md).

## Cause

The servers that are up agree on a provisional date, so that a cluster can be recovered without the others. It lasts until those arrive.

## Fix

A date that most members have not agreed on now needs every clock that is heard. One dissenter leaves them all without a date, which the status says.

If the only servers that run all have the same wrong clock, nothing can tell them so. They must be able to begin, or no operator could recover from the loss of the rest.

## Tests

`a_minority_of_the_members_sets_no_date_against_a_dissenter`, in `crates/node/src/wall_clock/tests.rs`.

## Cost

If a cluster starts with so few servers that the right clocks are no majority of its members, the wrong one must be set right first.
