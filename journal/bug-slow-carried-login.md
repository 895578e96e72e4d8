# `slow-carried-login`: a login that must be carried is late for the next cluster

Open. A login that has outlasted its cluster, and cannot reach its leader in the next, gets in, but may take over 2 s.

## How it shows

In the node's test cluster, it waited for up to 5 s if the next cluster was up within 3 s of the last Redirect, and for up to 3.4 s otherwise. With no cut, it waited 1 s at most.

## Cause

It [keeps the old route for 3 s](carrying.md#the-attack-on-those-mends), and no follower carries a Join that names another route than its own. By then it tries only one endpoint in 400 to 600 ms.

## Attempts

None was built. If it took any lower route at once, a follower that has missed a change could keep it from the one that would carry it.

## Tests

The node's `old_answers::a_login_that_must_be_carried_gets_into_the_next_cluster_at_once` is expected to fail.
