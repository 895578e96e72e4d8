# `slow-names-bar-views`: a view server cannot join while names take over a second

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang. One ordinary fault:** names take over a second, as while the first of two name servers is down.

- **Promise.** The manifests give view servers a name. Relays, etcd and PostgreSQL all bear slow names.
- **Seen.** With lookups of 1.5 s, a relay starts. A view server never joins, and `status` exits with 1. 3 of 3. Control 0 of 2.
- **Cause.** The limit of one second for connecting includes the lookup (`api/src/protocol.rs:75`). So does the feed's own (`cli/src/view/feed.rs:85`).
- **Elsewhere.** `AdminClient` and every command. That second is also shared among all of a name's addresses.
- **Cure.** Look names up apart, with a longer limit, and keep the last answer.

## Test

[Its script](../../testing/reproductions/paths/slow-names-bar-views.py), which is expected to fail.
