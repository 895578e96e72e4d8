# Servers exited with 0 on a row that no standby had

Mended. Whoever takes a row for a saved one first has a later commit confirmed on the same connection.

## How it showed

A tester, a model, cut the standby off. A player's write timed out while it waited, after which PostgreSQL shows the row on the primary alone.
The servers crashed, started, and were stopped in good order. They found the row, and exited with 0. On the promoted standby, the player had lost 270 confirmed steps and a command.

## Cause

`StoreSearch` took a row that it could read for a durable one.

## Fix

`Session::confirm_reads` commits an empty message to the log. Standbys get the log in order, so its confirmation covers all that the session has read. A transaction that only takes an ID would not do, since PostgreSQL waits for no standby then. The first fix updated `surefoot.schema`, which has no key, and a tester showed that PostgreSQL refuses that under a publication of all tables.
The search asks with `Op::FetchSaved`, which is answered only after that.

The same held for a command that is run again, finds its first try's cancelled commit, and has nothing left to do. `merge-store`, `save-disks`, `adopt-store`, `accept-store-loss` and `patch` now begin with `Client::describe_saved`.

A leader needs none of this: it evicts only after a confirmed write. A keeper may read a change of facts that no standby has, but it then holds that change, and puts it back after a failover.

## Test

`a_row_that_no_standby_has_is_not_called_saved`, in `crates/store/tests/stores/failovers.rs`.

## Cost

One small commit for each batch of a stopping server's search. Those commands fail while PostgreSQL cannot commit, even if they would only have looked.
