# `events-left-in-silence`

Mended. An exit with 0, a backup and `adopt-store` all left unread events behind with no word to the operator.

A reader, a model, pointed it out. The guide gave exit code 0 as the test for discarding disks, which are the only place that events are kept. The backend did get a gap in a new cluster.

A stopping server now warns of the events that it holds, `backup` and `save-disks` count them, and `adopt-store` says before `--yes` that they will be lost. The runbook no longer advises deleting a copy that was set aside.

Another exit code was rejected: a game whose backend reads no events would never stop with 0. A backup and `save-disks` have since learnt to [carry the events over](../decisions/carrying-events.md).

The test is `a_stop_tells_of_unread_events_and_an_adoption_carries_them_over_once`, in Puck's `world` tests.
