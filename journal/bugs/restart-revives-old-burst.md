# `restart-revives-old-burst`

Mended. After a new era, a player whose last commands were a burst of 8,192 got 409 for its next, however long it had played since.

A tester, a model, found it with real processes. It came with the fix of [`server-repeats-batch`](server-repeats-batch.md).

A log cannot count the play between an era's last command and that era's end. So a player now forgets, as it leaves an era, those keys beyond 4,096 that are over 15 s old.

The 4,096 that it keeps still count as young for 15 s, which leaves room for as many new ones. An import keeps its backup's keys, so that its repeat is known.

The test is `an_old_burst_keeps_no_command_out_after_a_new_era`.
