# `deposed-has-no-events`

Mended. A server that was cut off said that its former shards had no events.

## How it showed

A tester, a model, found it. Twenty seconds into a cut, the old leader of a quiet shard still answered with an empty page, while 121 events waited at the new one. A second tester called it `events-none-missing`.

## Cause

An empty page was taken to reveal nothing, so it needed neither a commit nor the lease.

## Fix

An empty page goes at once only while the lease holds. Otherwise it waits like any answer, and the shard is reported as missing. See [one way in and one way out](../decisions/one-way-through-a-shard.md).

## Elsewhere

The refusal of a quarantined player or of an old token, and the failure for an unreadable row, also skipped the commit, and no longer do. `/v1/events` still gives 200 if every shard is missing, since `missing_shards` then says so. For the 2 s of its lease, a cut-off leader may still give an empty page.

## Tests

`a_deposed_leader_does_not_say_that_its_shard_has_no_events` and `a_deposed_leader_does_not_turn_a_released_player_away`, in `crates/node/tests/behaviour/late_acts.rs`.

## Cost

None.
