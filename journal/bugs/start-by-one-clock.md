# `start-by-one-clock`: at a start of all servers, one wrong clock named the era

Mended. A tester, a model, found it with real processes.

## How it showed

The last server to start was a day ahead, and named tomorrow's era. Each later era was then only the last plus one, so a copy of the site that was put back used over 2,000 ticks twice.

## Cause

A worker went by its own clock until it had compared it, and could claim and fence before that.

## Fix

There is no date before [the first vote](../decisions/agreed-date.md). A claim that takes its epoch from the calendar waits for one. So do the choice of an era and that era's first write.

A cluster whose era is ahead already plays on soundly. Until the calendar has caught up, a copy of its whole site must not be put back: restore a backup, whose era follows the cluster's.

## Tests

`the_wrong_clock_of_the_last_server_to_start_names_no_era_or_epoch` and `two_servers_that_start_alone_and_disagree_begin_no_era_until_a_third_decides`. Both failed first.

## Cost

A round trip at each start. Two servers that start alone and disagree wait for a third, or for a clock to be set right.
