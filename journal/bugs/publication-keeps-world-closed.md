# A publication of all tables failed a patch, with the world closed

Mended. The commit that confirms a read touches no table.

A tester, a model, found this in the first fix of [`unreplicated-row-counts-as-saved`](unreplicated-row-counts-as-saved.md). That updated a table without a key, which PostgreSQL refuses once the table is published.

The test is `a_database_that_publishes_all_its_tables_confirms_reads`, in `crates/store/tests/stores/failovers.rs`.
