# A PostgreSQL that allows no standby was taken for a safe one

Mended. The check of durability also needs `max_wal_senders` above 0.

## How it showed

A tester, a model, set `max_wal_senders = 0` beside a `synchronous_standby_names` that was not empty. Servers started on the lone database, and counted a player as saved.

## Cause

PostgreSQL then waits for nobody, and gives no warning. The check read only the names. Facts commit through the same check.

## Test

`a_database_that_allows_no_standby_is_unsafe_whichever_it_names`, in `crates/store/tests/stores/failovers.rs`.
