# `renewal-takes-minutes`

Open. After an accepted loss in a very large world, no server gives facts for about 20 s for each million. On cores that are shared with other work, the acceptance itself can get 503.

A tester, a model, found it with real processes. It takes an accepted loss of facts.

## How it shows

On three shared cores, with 410,000 facts, the acceptance got 503, and facts were served after 30 s. `9f52cbd2` gave 200 in 2.2 s. With 983,000 it took 102 s. Each was one run.

## Cause

The fix of [`merge-undoes-loss-of-facts`](merge-undoes-loss-of-facts.md) rewrites every fact, and reads wait for all of that.

## What has been tried

Each figure is one run, on three quiet cores for all servers and the store.

| Change | 410,000 facts | 983,000 |
| --- | --- | --- |
| Each page goes on from the last name | 9.5 to 12.0 s | 42.7 s |
| And one server writes all pages while the others follow, and the workers are told only at the end (`Keeper::renew`) | 9.0 and 9.4 s | 19.3 s |

The time now grows in step with the facts. A quarter of it is the store's, and most of the rest is each server placing every fact twice. The acceptance took 1 s in these runs, and its 503 did not come again, so that is not traced.

To answer reads during the renewal was rejected. They would give revisions that are about to change, and so a 412 for a race that nobody has run.

## Test

[Its script](../../testing/reproductions/renewal-takes-minutes.py) is expected to fail. It shows only in some runs.
