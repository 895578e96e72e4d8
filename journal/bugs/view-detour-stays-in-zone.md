# `view-detour-stays-in-zone`

Mended. When the link between two zones failed, a view server could lack the other zone's shards for 15 s or more, though a third zone reached both.

A tester, a model, found it with real processes, in 9 runs of 11. It was what the mend of [`view-server-cut-from-one`](view-server-cut-from-one.md) left.

## Cause

The view server asked by way of the last server that had given it a frame. Servers answer together, by their own clocks, so that was always the one whose clock was slowest. If that one was behind the same cut, every try failed.

## Fix

It tries up to eight of the servers that have answered in the last 500 ms at once, spread over their addresses (`crates/server/src/view/reach.rs`), and takes the first that gets through. It does so at most once a second for each server that it lacks.

The first attempt picked one at random. With three zones half of the picks are wrong, each costs 1.1 s, and in one run of three the view server still lacked shards for about 8 s.

## Test

`any_other_server_that_has_lately_answered_may_be_picked_and_not_only_the_last`, in that file. It came with the type, so only the tester's script was seen to fail.
