# A thirty-first check of the replaced tests

A reader, a model that wrote none of it, read each change of a test, a judge or a promise from `9f52cbd2` on. It built and ran nothing.

## Tests and judges

| Change | Verdict |
| --- | --- |
| `wall_clock/tests.rs` replaces two tests, one of them `late-gossip`'s | Stricter. Their cases are kept |
| A server that is slow to start may have no date for ten passes | As strict. It may still never have a wrong one |
| A backup of an earlier version keeps a later command, a refused import is `BadImport`, and a bad row is `Row::damaged` | As strict, or stricter. The first had asserted a loss |
| After an accepted loss, facts have the same values and later revisions | As strict. A merge must still change nothing |
| A lone server's test waits for its status, and Rover's for the player to leave before the gale | As strict. No assertion changed |
| A forwarded request with no origin gets 503 | As strict. The 400 for its bad body moved to `origins.rs` |
| `backup_restores` leaves the tombstone out of its list | As strict. That player must still be absent |
| Rigs give their workers the extrapolation's fingerprint | As strict. Each rig that had step codes still has them |
| Four planted bugs are rewritten | Each plants the same bug, and all apply. That their seeds still catch them was not checked |
| Both judges of W1 check the order of facts | Stricter, with two more forgeries and a planted bug |
| The check of the promises takes a kick to have acted 2 s before its answer | Its backend then gave up on three kicks in four, and judged only the last try. **Made strict:** it waits a second longer |
| The simulator asks only for a state's last event once the rules have reset its events | Laxer for such rules, and accepted, since the count would be false. It would not catch `respawn-loses-events`. Our games are judged as before |
| The script of `old-dump-bars-rescue` gives `--from-before-patch` | As strict. The refusal names the flag, and the same players must come back |

## Promises

| Change | Verdict |
| --- | --- |
| A read logged the migration of a player who would lose a command | That broke the promise that such a player keeps its state from before a bad patch. **Undone,** which leaves [`lost-command-returns`](../bugs/lost-command-returns.md) |
| Two servers of four could witness a change of facts, where three were promised | **Made strict.** Two of three still can, so that such a cluster rides out a crash |
| The guide says that a reset takes back its own call's events | Weaker than before. It is now [an open bug](../bugs/reset-wipes-own-events.md), with a test |
| Kicks answer after 2 s, JSON may have 64 KiB, and 8,192 commands in 15 s get 409 | Costs of fixes. Each waits or refuses, and loses nothing |

## New tests

| Test | Fault |
| --- | --- |
| `a_fact_that_is_put_during_the_dry_run…` | It needed a confirmed change within the watchdog's 150 ms. Mended |
| `no_change_is_refused_for_the_sake…` | It took a passing 503 for a false refusal. Mended |
| `a_server_that_thaws…` | It passed if every list was refused. Mended. It fails on `9f52cbd2` |
| `nobody_is_quarantined_for_being_migrated…` | Its ten commands became one when their migration [became one call again](../bugs/waiting-commands-end-server.md). Accepted |
