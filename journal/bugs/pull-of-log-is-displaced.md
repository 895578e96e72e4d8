# `pull-of-log-is-displaced`

Mended. Two candidates took a claim from each other while one pulled a log.

## How it showed

After an accepted loss, a candidate had to pull 210 KB over links that lost 10%. Two replicas took the claim in turn every 1.2 s, and the shard was unserved for over 10 s. Nothing was lost.

## Cause

A candidate sent `Copying`, which keeps its rivals waiting, only while a snapshot was on its way.

## Fix

It also sends that while it pulls a log that has grown within the last 600 ms. Hearing from the source is not enough, or a pull that only repeats itself would hold the claim for ever. `Copying` only delays a rival's claim, and plays no part in safety.

## Tests

`a_candidate_that_is_pulling_a_log_keeps_its_claim`, among the node's tests. Without the fix it is displaced after 1.3 s. The seed that first showed it takes another course now, and shows nothing either way.

## Cost

A few more small messages during a pull. A slow pull is waited out, where a rival that is nearer to the log might have been quicker.

## The attack

By reading only. A pull that stops advancing loses its hold after `PULL_PATIENCE`, so a stuck candidate is still displaced. Nothing was found.
