# A ninth check of the replaced tests

A reader who wrote none of them compared the tests that changed with the rules of leases and handovers. Two had given something up, and are tightened.

## The paused servers

**The test with three servers was wrong.** It paused two and killed the third. Those two are a majority, which must play on without etcd, and no takeover would have followed that loss. With five, a takeover really serves a new era first, so **the new one is stricter.**

"Hold the fillers of a silent client for the lease too" then changed two of these tests, which both fail at the commit that added them.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| Requests come 0.1 s after the waking, and not at once | Yes. The first bore the very time of the last renewal, though it came a pass later. A real worker sends nothing until it has taken all that bears a pass's time | It was not: it skipped the first 0.1 s, and gave its last requests no time. They now begin after one pass, and each is waited for |
| A client may be confirmed two more ticks | Yes. The leader had stepped those before the pause, and held their replies | Yes. Exactly two arrive with each kind of client, so one more step fails it |

## A second accepted loss

**The old test no longer reached its case.** It wanted a login answered by a leader that knows its own loss to be accepted, and such a login now waits. The new one asks the store which era was entered, and a planted bug that enters none still fails it.
**It was laxer about clients,** since it watched only the one that waits. It now also demands that a client which stayed is shown nothing.

## The others

| Test | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| Retired members now retires its absent servers | It said that a cure with a command must do so | Yes, with the same limits. Another test shows that a retirement which is not confirmed renews nothing |
| The coordinator's twins have a worker | It no longer fits: a member without workers is a retired one | Yes. No assertion changed |
| The simulator takes no kick's tombstone for a deletion | Yes. A player who is kicked before its first visit may log in | Yes. It deletes only its twenty IDs, and those are judged as before |
| The simulator also glances at an old leader | It no longer reached its case: the old question now waits for a renewal, so it could not show a lease that lasts too long | Stricter. It asks both |
| The simulator no longer shortens an outage that meets a handover | It excused the bug | Stricter |
| The model check skips the last candidate's appends | They are new, and like its deliveries could matter only to a later candidate | Yes. Small bounds are also checked with no shortcut |
| `doubt-needs-everyone`, `empty-etcd-member` and `handover-in-outage` became ordinary tests | No | Yes, with the same faults, times and limits |
| `two-old-disks` became an ordinary test | No | Stricter: each client must also be told. The case of one client is still expected to fail |
