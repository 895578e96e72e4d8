# `adopt-store` took the store of a cluster that was serving

Mended. The command refuses while any server of the store's cluster is connected, and a cluster whose store has been taken confirms nothing.

## How it showed

`adopt-store --yes` with an empty coordinator took a serving cluster's store. That cluster reported it as `foreign`, and went on answering commands with 200, though it could never save them.
A test server that was pointed at the production database was refused with the advice to run just this command.

## Cause

Nothing asked whether the owner still ran. And a server treated `foreign` as an outage, through which the players in memory play on.

## Fix

**The command asks the store who reads it.** Every server keeps a connection for reads, also while it is idle or frozen. On PostgreSQL that session holds a shared advisory lock on its cluster's ID, and `surefoot store` notes the ID itself.
`adopt-store` looks five times in 2.5 s, in case the servers are connecting again, and refuses if it finds any of the owner's.
It counts by cluster, and not by the sessions' name, because our own servers may run while we adopt a copy from before an earlier adoption. There is no flag to override it: the way on is to stop those servers.

**A worker that is told `foreign` pauses,** until the store serves it again. It takes no input, login or request. An outage that follows does not end the pause.

The runbook's link for a foreign store led to the steps for a new cluster, and is corrected.

## Tests

- `a_new_cluster_opens_on_the_store_of_one_that_is_gone_and_shuts_that_one_out` now first tries while the old cluster serves. It fails without the refusal.
- `a_cluster_whose_store_has_been_taken_confirms_nothing_until_it_is_back` fails without the pause.
- `crates/store/tests/stores/operator.rs` counts readers in both kinds of store.

## Cost

Restoring another cluster's dump by mistake now pauses all play, where it used to hold up only logins. `adopt-store` takes 2.5 s longer, and each connection for reads to PostgreSQL begins with one more statement.
`surefoot store` drops the connections of a vanished machine after 10 s.

## What is left

Servers that are cut off from the store look, to the store and to a new coordinator, just like servers that are gone. To themselves, the store looks away, and the promises have them play on.
So the command [asks for the operator's word](adopt-cut-off.md). If that is false, they confirm until their first answer from it. A frozen server that wakes does so until its next probe is answered. Only a lease from the store could close that, and then every outage of the store would stop all play.

Servers built from `9de5545` take no lock, and so are not counted on PostgreSQL.

## The attack

With real processes on both kinds of store, the command refused a cluster that was serving, one whose store had just been restored, one that had been frozen for 13 s, and one that had been cut off for 3 s. It also refused just after PostgreSQL's sessions were ended.
It took the store after a cut of over 13 s, as is said above. Once the cut was mended that cluster confirmed nothing, through a server's crash too, and it played on after it had adopted the store back. Nothing new was found.
