# `hoarders-slow-time`: bursts of legal inputs pause other players

Mended. A tester, a model, found it with steps of 85 µs, and seven accounts in eight that held inputs back and sent them together. Honest players waited 0.4 to 0.5 s, and once had their time slowed, on workers that were half busy.

## Cause

A packet stepped all the credit that it had. The bursts made passes of over 100 ms, which looked like an overload, and the hold on fillers then let the cheats bank four times as much.

## Fix

A packet brings eight steps at once. The rest are [owed](../decisions/owed-steps.md), and a session that waits for those gets no more ahead of its turn by sending its backlog again. In the tester's run, honest players now wait for 0.03 s at most.

## What is left

A client that cuts its burst into packets of eight inputs has each stepped as it comes. No pass is then long, but others' packets queue behind those. That has not been tried.

## Test

`backlogs_that_come_together_make_no_pass_long_and_lose_no_input`.

## Cost

Inherited players' backlogs share 2 ms of each pass, so they catch up later, and the heir's own players are served in between.
