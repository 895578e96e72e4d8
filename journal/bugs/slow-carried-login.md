# `slow-carried-login`: a login that must be carried is late for the next cluster

Mended. A login that had outlasted its cluster, and could not reach its leader in the next, got in, but could take over 2 s.

## How it showed

In the node's test cluster, it waited for up to 5 s if the next cluster was up within 3 s of the last Redirect, and for up to 3.4 s otherwise. With no cut, it waited 1 s at most.

## Cause

It [keeps the old route for 3 s](../decisions/carrying.md#the-attack-on-those-mends), and no follower carried a Join that named another route than its own. By then it tried only one endpoint in 400 to 600 ms.

## Fix

A login that asks to be carried names to each endpoint the version that this endpoint last named, and asks again at once when that is new.
It still keeps the old route. If it took any lower one at once, a follower that has missed a change could keep it from the one that would carry it.

## Tests

The node's `old_answers::a_login_that_must_be_carried_gets_into_the_next_cluster_at_once` and `a_login_that_must_be_carried_is_quick_whatever_route_it_has_kept` failed before.

## Cost

Clients must be rebuilt to get this. Each endpoint of the old cluster that is gone still takes one try.

## The attack

Replays of every Redirect, in the name of each server, did not slow a login that had to be carried: see [`replayed-answer`](replayed-answer.md#the-attack). A change of cluster was not tried again with real processes.
