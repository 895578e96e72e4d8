# `load-passes-without-fault`

Open. `load` says that T3 held across a kill that nobody carried out.

A tester, a model, found it with real processes. It takes an operator's slip: the kill that was announced with `--struck` is forgotten, or fails.

## How it shows

`load scenarios/kill.toml --struck kill=2` ran against a cluster in which nothing was killed. It printed "ok T3 worst pause across `kill`", with no note, and passed. It does the same without `--struck`. docs/fleet.md does say that the faults are yours to carry out. But the lab reads the cluster's status four times a second, so it knows that no server went away, and `trial` fails a fault that "never struck". The named server's players are also excused from T1 for 3 s.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`.

## The promise

"`verdicts` lists those that the run tested" (docs/verdicts.md).

## Cause

`watch` (testing/lab/src/load.rs) calls `fault_hit` by the clock alone.

## Proposed cure

Count a kill, a stop or a pause as struck only if the status shows that server as down or restarted.

## Test

[Its script](../../testing/reproductions/studio/load-passes-without-fault.py) is expected to fail.
