# `pull-of-log-is-displaced`

Open. Two candidates take a claim from each other while one pulls a log.

## How it showed

After an accepted loss, a candidate had to pull 210 KB over links that lost 10%. Two replicas took the claim in turn every 1.2 s, and the shard was unserved for over 10 s. Nothing was lost.

## Cause

A candidate sends `Copying`, which keeps its rivals waiting, only while a snapshot is on its way.

## Fix

None has been made yet. It should do so while a pull advances, too.

## Tests

`a_candidate_that_is_pulling_a_log_keeps_its_claim`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
