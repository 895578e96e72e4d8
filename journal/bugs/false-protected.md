# Shards that one crash would stop were called `protected`

Mended. `protected` needs three servers, working disks, etcd for each replica and followers that hear each other, and `status` exits with 3 while a shard stays unserved.

## How it showed

With one server of three dead, all shards were `protected`, and stopping another stopped all play. With every disk full, 19 shards were `protected` while none confirmed anything.
Followers that could not hear each other, or lacked etcd, went unnoticed until their leader crashed. The shard then stayed `moving`, and `status` exited with 0.
While servers differed in `node.followers`, some shards were `unprotected` for good, so a rolling restart never went on.

## Cause

`status_report.rs` asked only whether the replicas were up, lowered the followers that it wanted to what the fit servers allowed, and went by its own setting.

## Fix

Each worker gossips how many followers it wants, whether it has the coordinator, which of its shards have committed nothing for a second, and which fellow followers it does not hear.
A shard that is served is `protected` only if no `Exposure` applies, and the status names the first that does. One whose leader commits nothing is `moving`.

A follower asks its fellow for an echo once that link has been quiet for 300 ms, and reports it after 600 ms more. A leader with a spare server replaces one of two such followers.
The check stays open until it is answered, or the leader would soon choose the same pair again.

The simulator's referee and the lab time the repair after a fault, also where a lasting fault leaves two servers. They now ask `ShardStatus::is_repaired`, which is what `protected` used to mean, and also needs the leader to commit.

## Tests

The node's tests in `protection.rs`. With real processes, `two_servers_are_not_called_protected_and_neither_can_be_drained` and `the_status_fails_while_shards_stay_unserved`.

## Cost

Four more bytes for each worker in gossip, and about three heartbeats a second between followers that exchange nothing else. `SurefootShardsUnprotected` now also fires while etcd is down. `status` may take 3 s.

## The attack

Somebody else tried to break this with real processes. In rolling restarts of three, four and five servers under 64 players, all was `protected` within 0.5 s of each start, and stayed so afterwards. Without etcd, nothing was.

**One case broke it.** With `node.followers = 1` and a cut between two servers of three, all 32 shards were `protected`, and the third server's crash stopped them all. Whichever replica survives must recruit a follower, and nobody had checked that link.
Each of the two replicas now checks its links to three spare servers, and the exposure is `spare_apart` if one hears none of them. That costs about nine heartbeats a second for each worker, with that setting only.
`an_only_follower_protects_nothing_if_it_or_its_leader_hears_no_third_server` failed before.

## What is left

The status follows a fault by up to about 1.5 s. The two sets in gossip have 64 bits, so in trouble a shard or a server whose ID differs by a multiple of 64 may be reported too.
