# `adopted-ahead`

Open. If the clocks of the player store and of the machine that runs `adopt-store` are both ahead, eras stay ahead of the calendar until it catches up. If the whole site is put back in that time, ticks can be used twice.

A model suspected it by reading. The era was shown with real processes, and the second use of a tick follows by reading.

## Cause

No server runs at an adoption, so only those two clocks can name its era. They are one clock if the command runs on the store's machine. Each later era is the next number, since eras never fall. So a site that is put back counts through the same numbers again.

Clocks that are behind do no such harm. The first leader of each shard begins another era by the servers' date, before any tick is used.

## Why no choice of later eras can mend it

Eras must do two things after a site has gone back. They must not repeat. And they must be above those of the history that was lost, since a client and `Outcomes::settle` (crates/node/src/commands/outcome.rs) take a tick from after the last loss for one of the present history.

Take a copy of the site from just after such an adoption. It may be started at any date, and knows nothing of its other starts. So its era must rise with the date, from above the adopted one, and stays ahead of the calendar for ever.
Now take a copy from before the adoption. It knows nothing of that lead, so its eras follow the calendar, and are for ever below the lost ones. Today that lasts only until the calendar catches up.

So once the store is in that era, the servers can keep both rules only by not serving. A cure must keep the store out of it.

## What was considered

None of these was built. Each was judged by reading the code.

| Cure | Why not |
| --- | --- |
| Go on in a second calendar, 2²⁹ plus the date, for which a tick has room | No tick repeats. But it is the lead above: after a recovery from any older copy, a lost command could be called applied, at any later date |
| Go on in the next era that equals the date modulo 2²⁰ | The same for 12 days, and then two starts can still meet in one era |
| Have the servers wait until the calendar has caught up | It is sound. But the game is then down for as long as the clocks were wrong, which may be years, and so is one whose store was ahead before the adoption. A second adoption cannot lower the era, since `save-disks` may have written rows in it |
| Adopt in the store's highest era plus one, and leave the date to the servers | That era is the last loss, and `save-disks` writes in it. Both need it to be above every era of the old cluster, and an old copy of the store does not know those |
| Ask etcd's clocks too | They may be on the store's machines, and the embedded coordinator has none |

A cure needs a quorum of the servers' clocks before the adoption, such as servers that vote on the date while they wait for it. Today a server refuses to start on another cluster's store, so that changes the steps of a recovery. It was not built.

## Tests

`after_an_adoption_by_clocks_that_are_ahead_eras_follow_the_calendar`, in `testing/end-to-end/server/eras/dates.rs`, is expected to fail. The one before it shows clocks that are behind.
