# The status and `accept-store-loss` called a store whole that lacked facts

Mended. Both tell of facts that are lost or in doubt, and so do a metric and an alert.

## How it showed

A tester, a model, let the store lose a change of facts while the servers were stopped. Every request for facts got 503. But `status` exited with 0, and `accept-store-loss` said that the store had every write.

## Cause

Both asked only the shards. What the facts' keeper knew reached only the log.

## Fix

The keeper keeps the reason for its last failure. The status has it as `store.facts_trouble`, and `surefoot status` then exits with 5. The metric `surefoot_facts_in_doubt` raises the alert `SurefootFactsInDoubt`.
`store.health` still speaks of players alone, because logins go by it, and they go on.

The preview asks every server how far the facts have got, and makes [the same comparison as `save-disks`](rescue-forgets-facts.md).
`accept-store-loss --yes` still leaves the facts alone, and says that they wait. The guide has operators run it after any loss of power, and a running server may be about to put the facts back. `--facts` gives them up.

## Tests

`the_status_and_the_preview_tell_of_lost_facts_and_only_a_flag_gives_them_up`, in `games/puck/bin/tests/tools/`, on both stores. `deploy/prometheus/alerts-test.yml` has the alert.
