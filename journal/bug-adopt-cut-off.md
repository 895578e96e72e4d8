# `adopt-cut-off`: a cluster that is cut off from the store plays on after another has adopted it

Open. Such a cluster confirms moves that it can never store.

## How it shows

A cluster is cut off from the store for 14 s, and the store is adopted. Its players play on until the cut is mended, and it then finds the store `foreign`.

## Cause

To the cluster this is an outage of the store, through which it must play on. To the store, the cluster is gone: see [`adopt-live`](bug-adopt-live.md#what-is-left).

## Tests

The node's `known_issues::a_cluster_that_is_cut_off_from_the_store_confirms_nothing_once_that_has_been_taken` is expected to fail. A lease from the store would make it pass, and would stop all play in each long outage of the store.
