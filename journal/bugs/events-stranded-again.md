# `events-stranded-again`: a new cluster of a version without events never gave the restored ones

Mended. It broke W2. A tester, a model, found it.

**How it showed.** `restore` put 110 events of version 1 into a new cluster of version 2, which has none. `/v1/events` answered 400.

**The cause.** The mend of [`events-stranded`](events-stranded.md) took a cluster that had never been patched for one that can have no other version's events.

**The mend.** The route refuses no game. The like test in `server/src/http/backup.rs` concerns earlier worlds, and already allows for an adoption.

**Tests.** `a_new_cluster_of_a_version_without_events_gives_those_of_a_backup`, in `sdk/host/tests/fragile_patches.rs`.

**The cost.** A game that has never had events gets empty answers, and no longer a 400 that says so.
