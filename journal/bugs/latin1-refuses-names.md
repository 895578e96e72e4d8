# `latin1-refuses-names`: a PostgreSQL in LATIN1 could not store some facts

Mended. A tester, a model, suspected it by reading. It was then shown with the store's client and a real PostgreSQL.

A fact's name may have any letters. In a database whose encoding lacks one, the write failed as if the store were away, however often it was repeated. By reading, so did the changes that were committed with it. Nothing was confirmed, so nothing was lost.

A store is now founded only in UTF8, which our settings for patroni give, or in SQL_ASCII, which keeps any bytes. The error says how to create such a database (crates/store/src/postgres/schema.rs).

A store that an earlier build founded in another encoding still opens, and still cannot hold such names. Dump it, and restore it into a database in UTF8.

The test is `no_store_is_founded_in_a_database_that_cannot_hold_every_name`.
