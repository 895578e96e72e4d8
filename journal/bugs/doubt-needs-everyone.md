# `doubt-needs-everyone`: without etcd, a leader that had paused waited for a dead server

Mended.

## How it showed

etcd was down, a leader froze for 0.7 s, and a follower died at that moment. The leader confirmed nothing more, although two servers of three were up.

## Cause

`Absence::ask_peers` waited for every worker that was up before the pause.

## Fix

Fresh answers from a majority of the members end the doubt too. That is the evidence which renews a lease, and [the same argument](../decisions/lease.md#two-halves-of-one-quorum) holds for it.

The doubt still lasts a second without the coordinator. The peers are now asked from the middle of that second on, so that any of them who knows of a later era has been heard before the others are counted.

## Tests

In the node's `losses`: `a_leader_that_wakes_plays_on_without_the_coordinator_if_most_members_are_up`.

## Cost

An operator may give `--absent-are-stopped` for a majority that is only frozen. If that majority wakes out of the reach of etcd and of every other server, it now plays on, as one that was only cut off always did.

## The attack

A second reader read the change, and found nothing. The end of a doubt confirms nothing without a lease, which needs the same majority.
The random runs of [`handover-in-outage`](handover-in-outage.md#the-attack) freeze leaders while etcd is away, and lost nothing.
