# A twenty-third check of the replaced tests

A reader who wrote none of them read two changes to the judge of [the check of the promises](../../reports/promises/06-eaa9f39.md), and the tests that changed with the attacks on salvaged rows and on recorded writes.
One excused more than it had to, and has been narrowed.

| Change | Was the old one wrong? | Is it as strict as before? |
| --- | --- | --- |
| States from a worker that was sent a cookie are not judged for O1 (`9094cb2`, `9af4c9d`) | Yes. It took a carrier for an owner. In `carried-anyhow` 14103 the logs have one leader for each epoch | **No.** See below |
| A Welcome counts as a token's use (`1d9df14`) | Yes. A Welcome leaves only once its login is committed, and older tokens are barred from then on. That this failed `carried-anyhow` 14000 is not proven, since its record has no Welcomes | Yes. It excuses only a refusal that arrived after a newer token's Welcome |
| A second `save-disks` gives a row the next tick (`90023f2`) | Yes. It demanded two states for one tick, which S4 forbids | Stricter. Both ticks are exact, and it checks the moved receipt. `depose` is only split in two |
| `store-08-written-in-its-old-era` is planted on another line (`90023f2`) | No, its line had gone | Yes. It still writes the row without lifting it |
| Two tests of salvaged copies are back (`326996a`) | Their old receipt is false now | Yes. They have the cases and verdicts that they had before `2ca06b6` |
| `a_leader_that_has_been_restarted_needs_nobody_to_vouch` also expects a refusal (`b127b87`) | No | Stricter |
| The node's test cluster records only the floors that answers wait for (`cec7063`) | It would have recorded more than a server does | Stricter. **The simulator still records all of them,** so it would not notice one that is wrongly left out |

## O1

The leader that a Welcome names was always judged, although it is sent a cookie. But a login also sends its cookie to every endpoint that it tries afterwards, and those were excused for as long as the connection lasted.
A second owner among them would have escaped for that client, though not for the shard's others, nor from S4.

A Welcome has the stamp of the cookie that made the connection. Only a worker that was sent that cookie can be an unasked carrier, and none if it came from the owner itself. The judge now excuses only those, and the carriers that a client has asked for or been told of.
A real carrier's States in later epochs stay excused, since nothing in them names their owner.

## A carrier after a higher route

That is so, and the protocol's page was wrong. A route moves no replies: only an answered challenge does. And the log does not name a carrier, so only the leader that took one knows of it.
Another leader replies directly, and has nothing to move. If the first then leads again, it uses its old carrier until the client has answered its challenge, which cost two States in each of that run's two cases. Inputs are stepped meanwhile.
