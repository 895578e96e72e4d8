# `deposed-primary-gives-412`

Mended. A server that was cut off together with PostgreSQL's old primary refused a change of facts whose `if_revision` was right. Its 412 named a revision that had been replaced.

A tester, a model, found it with real processes, in 2 runs of 2. It was what [`cut-off-with-deposed-primary`](cut-off-with-deposed-primary.md) had left.

## How it showed

A standby is promoted, and the fact changes there. The backend reads the revision elsewhere, and sends a `PUT` with it, and no `Idempotency-Key`, to the cut-off server. That answered 412, which a backend takes for a lost race.

## Cause

A batch of refusals without keys commits nothing, and `Keeper::check_primary` was forced only for reads.

## Fix

`Keeper::commit` (crates/server/src/facts/keeper.rs) checks the primary whenever it has nothing to write. Every verdict is sent after it, so that covers a 409 for a crowded place, and `/v1/import-facts`.

## Tests

`without_the_coordinator_no_change_is_refused_by_the_facts_of_a_deposed_primary`, in `games/puck/bin/tests/tools/deposed.rs`.

## Cost

While a server lacks the coordinator, such a refusal takes a commit.
