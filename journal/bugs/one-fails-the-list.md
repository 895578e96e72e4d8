# `one-fails-the-list`

Mended. One unreadable player left a bulk read or a question about commands with no answer for the others. One stalled shard did so for the lists of suspects and of quarantined players.

Testers, models, listed both among their leads.

Each route stopped at the first failure. It still fails, with the same status, since an older backend would take a shorter list for a whole one. But the failure now has the rest as `partial`, and names the `failed` players or the `missing_shards`. `surefoot quarantine` prints that part before its error.

The test is `a_list_that_lacks_some_shards_has_the_others_in_its_failure`, in `testing/end-to-end/server/requests.rs`.
