# What a view server may believe

## The problem

A view server trusted any frame from an address that it knew, and asked only its seeds about patches. Testers showed four bugs from that:
[a missed patch](../bugs/view-misses-patch.md), [old rules](../bugs/view-keeps-old-rule.md), [an old cluster](../bugs/view-keeps-old-cluster.md) and [forgotten servers](../bugs/view-forgets-servers.md).

## Options

Only the chosen ones were built. None is on an input's path, so there are no figures.

| Question | Chosen | Declined |
| --- | --- | --- |
| Who names the origin? | The request, in the headers that servers already check | The frame. A view server of old rules would still be dealt tiles, which it could not serve |
| What happens at a change? | The process starts afresh, so the checks of a start are the only ones | Resetting the history, the world and the watchers in place |
| Whose word counts? | Any known server's for a later patch. For another cluster, only that of a seed, and only after a second with no frame | Anybody's. Another cluster with the same secret may have got a retired server's address |
| And for an earlier patch, or another of the same count? | That of a server which asks the coordinator then and there. See [the bug](../bugs/view-keeps-later-patch.md) | A seed's, after some seconds of silence. A server that has missed a patch may be the only one within reach |
| Which builds may serve? | Those that the cluster admits as servers | A fingerprint of `may_see`. It is a sample, and would miss a rule that hides one player |
| And another build of the same rules? | `--same-rules-as` names the servers' build, and so lapses at a patch | A flag that names its own, as `admit_build` does. Left in a unit file, it would let the old rules in again |

A process that starts afresh is handed its origin and the servers that it knew, in its environment. A supervisor's restart knows only `--cluster`, so that must still name a server that runs.
