# `cheat-benches-servers`

Partly mended. One account could turn out three servers of four, and they stayed out.

## How it showed

While the cluster was quiet, one account complained of each owner in turn. With room for 240, only 60 of 150 honest players then got in.

## Cause

A worker that had stepped aside for complaints did not come back when the others were full or overloaded.

## Fix

One that stepped aside on the word of fewer than five players comes back as soon as all the others are overloaded or at their limit.

## Tests

`servers_that_a_lone_player_has_turned_out_come_back_when_the_last_is_overloaded`, among the node's tests. `a_lone_player_cannot_keep_servers_out_for_long`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.

## Cost

A server that a few players really cannot reach is tried again while the fleet is full.

## What is left

A worker that is nearly full still keeps the others out, so the reproduction fails in about one run of four.
