# `adopt-cut-off`: `adopt-store` took the store of a cluster that was only cut off from it

Mended. The command no longer takes silence for a stop. It refuses until the operator vouches for one, with `--absent-are-stopped`.

## How it showed

A cluster was cut off from the store for 14 s, and `adopt-store --yes` took that. Its players played on until the cut was mended, and those moves could never be stored.

## Cause

[`adopt-live`](adopt-live.md) refuses while the owner's servers are connected, and went ahead if none was.

## Fix

Taking another cluster's store needs the flag, as `accept-loss` does when the absent could go on confirming. Servers that are connected are still refused, whatever the flags. An empty store has no owner, and needs no flag.

We looked for a proof that could take the place of that word, and the promises leave none.

- **A lease from the store** would stop all play in each long outage of the store, through which it must go on.
- **A fence in the old coordinator** stops nobody, since play must go on without that too. And that coordinator is mostly gone.
- **A mark of an orderly stop, in the store,** goes stale: servers must be able to restart while the store is away, and cannot take the mark back then.

As with `accept-loss`, a false word loses what the old cluster confirms until it reaches the store.

## Tests

`the_store_of_a_cluster_that_is_cut_off_from_it_is_not_taken_and_nothing_is_lost`, in `testing/end-to-end/server/successors.rs`, runs the command against such a cluster, and then reads its player back from the store.

It replaces the node's `a_cluster_that_is_cut_off_from_the_store_confirms_nothing_once_that_has_been_taken`, which was expected to fail. That one swapped the store's contents by hand, where no server could see it, and wanted play to stop.
So it was, for the servers, a plain outage of the store, and could pass only if play stopped in those.

## Cost

Scripts that run `adopt-store` need the flag, and so did three tests and the check of the promises.

## The attack

Another reader followed the guide with real servers. Without the flag, with `--empty` instead, or with the store away, the command refused. It was then killed three times and run twice, and the new cluster had all 64 players' commands.

The guide's other use of it, for a copy from before an earlier `adopt-store`, did not name the flag, and the refusal's "stop them all" could be read as meaning one's own servers. The guide now says whose.

The flag is needed for every store that has an owner, so the command tells no more cases apart than it did. The safety rests on the operator's word alone: see [the reading of the test](../test-reviews/thirteenth-check.md).
