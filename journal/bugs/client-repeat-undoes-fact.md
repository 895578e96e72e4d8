# `client-repeat-undoes-fact`

Mended. `AdminClient::change_facts` returned `Ok` for each of several changes, and the fact then went back to the first of them.

A tester, a model, found it with real processes. It took one short cut between the backend and one server.

## How it showed

The first address of `puck-backend` was a balancer, which held one change of the door back. After its time-out the client sent that change to the second address, and returned `Ok`. The backend made a later change. Then the first try arrived, got 200, and the door had its earlier value again. That showed in 2 runs of 2.

No balancer is needed. After a plain cut, the kernel sends the abandoned request again. That lost the last change in 8 of 8 cuts of 0.5 s, with a patience of 500 ms, and in 2 of 2 cuts of 15 s with the default.

## Cause

Each call decided by itself whether its repeats needed an `Idempotency-Key`, and `change_facts` drew one only if a put had `if_revision`.

## Fix

`AdminClient::try_each_server`, the one place that repeats, draws one key for all tries of any call that is not a `GET`.

A key only for the second try would not do, since the first must carry it. An expiry, as in [`release-sends-no-key`](release-sends-no-key.md), needs no receipt, but the repeat must wait for it, and a door cannot.

## Elsewhere

| Call | Its late try |
| --- | --- |
| `import_facts` | Is known by its key: [`restore-repeat-undoes-fact`](restore-repeat-undoes-fact.md) |
| `release`, `accept_loss`, `accept_loss_of_facts`, `resume`, `drain`, `retire` | Has expired: [`release-sends-no-key`](release-sends-no-key.md) |
| `kick` | Is known by its key. A caller who repeats a call that failed now has `kick_once` |
| Commands and `delete` | Have the caller's key |
| `import` | Is [safe already](late-import.md) |
| `events` | Acknowledges only what the reader had got |
| Figures | Have their own time, and are shown for 2 s |

## Tests

`the_first_try_of_a_put_undoes_no_later_change` and `the_first_try_of_a_deletion_undoes_no_later_change`, in `games/puck/bin/tests/world/late_copies.rs`.

## Cost

Every call of `change_facts` now leaves a receipt, which every server and the store keep for an hour: 360,000 records at 100 calls a second. That is for a call, however many facts it has. Its time and memory were not measured.
