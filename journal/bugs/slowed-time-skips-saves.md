# `slowed-time-skips-saves`: in slowed time, rows grow ten times as old as the manual's bound

Mended. A tester, a model, found it with real servers. With `node.store_online_every_ms` at 3 s and time at a tenth, the loss of every replica took about 130 of 200 commands that were over 12 s old.

## Cause

A player's turn to be written went by the shard's clock, which slowed time slows. Commands still come in real time.

## Fix

Turns go by the worker's own clock. The date only sets their phase, so that a new leader keeps the last one's turns, and an unknown date or a jump stops none.
A new leader must know how old the last full write is. It takes the greater of the shard's ticks since, and the real time since that entry reached it.

Two other readers of the shard's clock were looked at, and left. A login's wait is already stretched by the rate. The minute in which a player counts as returning lasts longer in slowed time, which only keeps its seat for longer.

## Test

`online_players_are_saved_as_often_in_slowed_time`.

## Cost

An overloaded worker writes as many rows as a calm one. No format changes.
