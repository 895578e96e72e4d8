# `renewal-takes-minutes`

Open. With 410,000 facts on three shared cores, `accept_loss` got 503, and no server gave facts for 30 s.

A tester, a model, found it with real processes. It takes an accepted loss of facts in a very large world.

## How it shows

On three shared cores, with 410,000 facts, the acceptance got 503, and facts were served after 30 s. `9f52cbd2` gave 200 in 2.2 s. With 983,000 it took 102 s. Each was one run.

## Cause

The fix of [`merge-undoes-loss-of-facts`](merge-undoes-loss-of-facts.md) rewrites every fact. By reading: reads wait for all of that, and the servers race for each page.

## Proposed cure

Each page scanned from the first name, and now goes on from the last. That gained little: 12.1 s became 9.5 to 11.2 s, on three quiet cores. To let one server do all pages is not tried.

## Test

[Its script](../../testing/reproductions/facts/renewal-takes-minutes.py) is expected to fail. It shows only in some runs.
