# A server that was cut off with the old primary served old facts

Mended. While a server lacks the coordinator, it serves facts only from a database that has just committed.

A tester, a model, found what the fix of [`facts-from-deposed-primary`](facts-from-deposed-primary.md) had left. One zone had a server and PostgreSQL's primary, and was cut off from all but the backend.
That server could hear of the successor from neither a standby nor etcd, and answered with a fact's old value.

`Keeper::check_primary` makes the commit for each batch of reads, and once a second for the players' sake. The test is in `games/puck/bin/tests/tools/deposed.rs`.
The cost is that reads of facts get 503 while etcd and both standbys are all away.
