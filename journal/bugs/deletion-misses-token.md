# `deletion-misses-token`: a deletion lets an earlier token in

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

etcd was away, and a hypervisor paused the player's owner. A token from before the deletion logged in after its 204, in 3 runs of 3.

## Cause

A deletion bars tokens by its leader's date, which trailed.

## Fix

The leader's date is [confirmed by a round of clocks](../decisions/confirmed-dates.md) before it is handed a deletion or a kick (`Hub::takes_in_time`).

## Tests

`a_deletion_bars_a_token_from_servers_whose_clocks_have_just_been_set_forward`, with real servers.

## Cost

A few milliseconds, beside the two seconds that a deletion waits.
