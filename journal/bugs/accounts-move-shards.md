# `accounts-move-shards`

Mended. Five accounts could put a quiet server aside, and it stayed so for 30 s and longer while the others refused logins.

## How it showed

A model noted it as what was left of [`cheat-benches-servers`](cheat-benches-servers.md). It was reproduced on a simulated clock.

## Cause

A probation ended early only if every fit worker was overloaded. But admission refuses logins long before that.

## Fix

A worker that stepped aside for its carried players comes back as soon as any other refuses logins. It then gets its share of a full fleet's players, of whom five accounts are not the most.
If it must step aside again within 30 s, the cut is taken for real, and it serves its whole probation.

## Elsewhere

The cap of half the servers counted those that were drained or had no disk. With two of five drained, accounts could put aside two of the other three. It now counts only the servers in service.
Players cannot bring about the other causes of stepping aside.

## What is left

Five accounts that are most of a worker's players can still move its shards, ever more seldom. That pauses nobody for long.

## Tests

`it_comes_back_as_soon_as_another_is_full_but_stays_out_if_it_is_turned_out_again` and `servers_that_are_drained_do_not_let_more_than_half_of_the_rest_be_turned_out`, in `crates/node/tests/behaviour/cheats.rs`.

## Cost

In a full fleet, a server that really is cut off from its players is tried once more. They are carried meanwhile.
