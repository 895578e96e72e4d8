# `cheat-benches-servers`

Mended. One account could turn out three servers of four, and they stayed out.

## How it showed

While the cluster was quiet, one account complained of each owner in turn. With room for 240, only 60 of 150 honest players then got in.

## Cause

A worker that had stepped aside for complaints did not come back when the others were full or overloaded.

## Fix

One that stepped aside on the word of fewer than five players comes back as soon as *any* other is overloaded or at its limit. A first cure waited until all were, and failed one run in four: a worker that was nearly full kept the others out, while its neighbour turned players away.

## Tests

`servers_that_a_lone_player_has_turned_out_come_back_when_the_last_is_overloaded` and `a_server_that_a_lone_player_has_turned_out_comes_back_as_soon_as_one_other_is_full`, among the node's tests.

## Cost

A server that a few players really cannot reach is tried again while another is full.

## What is left

Five accounts together can still keep a server out for its whole wait, while it has no other players. One that many could not reach must stay out of a full fleet, or each try would pause them.

## The attack

By reading only. A server that really is unreachable, and has fewer than five players, now comes back whenever one other worker is full, and may pause them again. Five accounts still count as a crowd. Neither was run.
