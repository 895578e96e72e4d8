# `restore-repeat-undoes-fact`

Mended. After a restore that had succeeded, a fact that was then changed could go back to the backup's value.

A tester, a model, found it with real processes. It took one request of the restore that was held up.

## How it showed

The first address of `restore` was a balancer, which held the import of facts back. After 15 s the command sent it to the second, and exited with 0. A backend changed the fact, and that was confirmed. Then the first try arrived, got 204, and the fact had the backup's value. That showed in 2 runs of 2.

## Cause

The client sent no `Idempotency-Key`, and `/v1/import-facts` read none.

## Fix

The route leaves a receipt, as `/v1/facts` does, and the client [sends a key](client-repeat-undoes-fact.md).

## Elsewhere

A late copy of the restore's `/v1/accept-loss` began another era. It now [expires](release-sends-no-key.md).

If no server answers, the restore fails, and its import is a request that was given up. As the guide says of any such change, it may still take effect.

## Test

`the_first_try_of_an_import_undoes_no_later_change`, in `games/puck/bin/tests/world/late_copies.rs`.

## Cost

One receipt for each 4,096 facts.
