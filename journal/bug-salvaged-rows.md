# `salvaged-rows`: after an accepted loss, the store's table can use a tick twice

Open. A deposed leader's unconfirmed steps are written to the store under ticks of the old era, for which clients were shown other states. That breaks S4 and L1 for whoever reads the table.

## How it showed

In the promise check's schedule `just-left`, both times that it ran with PostgreSQL. A leader was cut off from its peers and stepped on, its successors confirmed other steps and lost their disks, and the loss was accepted from the old leader's replica.
Seventeen rows then had such ticks. Clients, reads and backups all gave the new era, and were right.

A later run (seed 13000) also broke A7. A command had a receipt for tick 309, and after the loss the API gave it tick 288 of the same era, which the confirmed history had without it.
The cause is probably the same, but that was not traced, and the test below does not cover it.

## Cause

By [rule 8](shared-store.md), a new era moves no resident into it. Each is written with its old tick, so that the store can keep a later row, and is lifted only when it is read back. Nothing writes the lifted session until it changes.

## Fix

None has been tried. To lift before the write would break that rule, since the salvaged state would then replace a later one.
The thing to try is to fetch each resident's row first, keep whichever supersedes the other, and write that one lifted.

## Tests

The node's `known_issues::a_deposed_leaders_unconfirmed_steps_reach_the_store_under_no_tick_of_the_old_era` is expected to fail.
