# `false-comfort-of-the-store`: all seemed well while players were not safe

Mended.

| How it showed | Now | Test |
| --- | --- | --- |
| `status` exited with 0 while the store was `behind`, or saved nobody | It exits with 5 | `complaint`, in the end-to-end `store` |
| A PostgreSQL with `fsync` off, or with no synchronous standby, got one warning | It is [refused](../decisions/store-runs.md#commits-that-are-not-safe) unless a setting allows it | The store's `postgres::a_database_that_could_lose_a_commit_confirms_none_unless_that_is_allowed` |
| `store.url` dropped `port`, `options` and `connect_timeout` unsaid, so a server could use another database than was meant | Each option is honoured, or refused by name | The store's `postgres::every_option_of_the_url_takes_effect` |

The URL is now parsed by us. The driver's parser adds `?port=` to a default port, where libpq replaces that, and lacks `sslrootcert` and two values of `sslmode`.
