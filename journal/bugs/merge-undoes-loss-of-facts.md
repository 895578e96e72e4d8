# `merge-undoes-loss-of-facts`: a merge into the lost copy brought back what was given up

Mended. A tester, a model, accepted a loss of facts, put the lost copy back in use, and merged the other into it. Every fact that had been given up was served again.

## The cause

Wherever two copies meet, the later revision wins, and the changes that were given up had later revisions than the facts that were kept. One special rule made up for that, in one direction of a merge, and not in running servers.

## The fix

An accepted loss is now followed by a **renewal**. Every fact is written again, at a revision beyond the acceptance, and then all before the acceptance is purged. So the ordinary rule gives the right answer in both directions, and in servers.

The acceptance itself is one record, so it is all or nothing. Any server that reads it finishes the renewal before it answers for facts, and first drops whatever it holds that the store lacks. A repair or a merge now also carries over how far the log is purged.

An acceptance by an earlier build has had no renewal. A merge into its copy keeps it, as before. A merge from its copy into one that lacks it is refused, and says to go the other way.

## `loan-undoes-half-a-loss`

A second tester, a model, broke the first version. A server that held a lost transaction thawed during the renewal, and learnt of the acceptance from a loan of the latest changes. So it dropped nothing, and put half of that transaction back.
A server from before an acceptance is now lent everything, which replaces what it holds.

## Not chosen

| Option | Why not |
| --- | --- |
| Record the range of revisions that was given up | Revisions would fall, which loans, repairs and shards all exclude |
| Renew first, and end the doubt last | The first page would take the store beyond every server's note, and so end the doubt by itself |
| Renew after earlier builds' acceptances too | Every restore wrote one, so an upgrade would change revisions unasked |

## Cost

An accepted loss writes every fact once more, and each `if_revision` from before it gets 412. No server answers for facts meanwhile: see [`renewal-takes-minutes`](renewal-takes-minutes.md).

## Tests

`a_merge_into_the_lost_copy_leaves_the_facts_as_they_were_accepted` in Puck's `world`, and the store's `facts_given_up`.
