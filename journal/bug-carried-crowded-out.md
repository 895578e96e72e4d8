# `carried-crowded-out`

Open. Commands that are sent again after a loss can crowd out one that was pending at a new era, which is then called `lost` although it was applied.

## How it showed

A command was pending at a new era, was applied, and its key left the recent ones. A restore then undid 4,096 later commands of that player, and all were sent again.

## Cause

Both kinds now share `CommandLog::carried` and its bound of 4,096. The guide says so, but that of `9de5545` gave the whole bound to the first kind.

## Fix

None yet. Each kind needs a list and a bound of its own, in rows and in backups.

## Tests

`commands_that_are_sent_again_do_not_crowd_out_one_that_was_pending_at_a_new_era`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.

## Cost

None yet.
