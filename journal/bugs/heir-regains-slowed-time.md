# `heir-regains-slowed-time`: a takeover grants the time that was slowed

Open, though the cause below is mended. Two testers, both models, found it with real servers. At a takeover some players gained up to 0.45 s. Their world time then led the cluster's, honest players got fillers, and a rewind left some out.

## Cause

A snapshot does not say the rate, so a new follower assumed the full one. It started its estimate of the clock anew only if a piece of log ended at another rate. At the least rate a tick is logged every 0.5 s.
If the leader returned to the full rate before that, the follower never learned of the lost time, and granted it when it took over.

## Fix

A leader logs the time at once whenever its rate is lower than any follower may think: when it lowers the rate, and after each snapshot. A follower starts its estimate anew at every slow entry, even if its piece of log ends at the full rate.
A follower that thinks the rate lower than it is does no harm. The rate was not put into snapshots, since that would be a new format.

## What is left

The tester's script still failed, in its one run with this fix, on a busy machine. It measured a gain of up to 0.61 s at a takeover, while no world time led the clock by over 0.20 s, which W1 allows. That is not traced, and only the script shows it.

## Test

`an_heir_whose_copy_was_made_in_slowed_time_grants_nothing_for_it` makes the copies at every moment of the last slow second, on a simulated clock.

## Cost

A few bytes of log for each cut of the rate.
