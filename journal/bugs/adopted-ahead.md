# `adopted-ahead`

Open. If the clocks of the player store and of the machine that runs `adopt-store` are both ahead, eras stay ahead of the calendar until it catches up. If the whole site is put back in that time, ticks can be used twice.

A model suspected it by reading. The era was shown with real processes, and the second use of a tick follows by reading.

## Cause

No server runs at an adoption, so only those two clocks can name its era. They are one clock if the command runs on the store's machine. Each later era is the next number, since eras never fall. So a site that is put back counts through the same numbers again.

Clocks that are behind do no such harm. The first leader of each shard begins another era by the servers' date, before any tick is used.

## What was considered

- **Leave the date to the servers,** and adopt in the store's highest era plus one. But `save-disks` runs before any server, and needs an era above all that the old disks may hold, which only the date gives.
- **Have the servers refuse an era that is ahead.** The store is in that era by then, so they could not start until the calendar had caught up.

A cure needs a quorum of clocks before any server may serve, such as servers that vote on the date while they wait for the adoption. It was not built.

## Tests

`after_an_adoption_by_clocks_that_are_ahead_eras_follow_the_calendar`, in `testing/end-to-end/server/eras/dates.rs`, is expected to fail. The one before it shows clocks that are behind.
