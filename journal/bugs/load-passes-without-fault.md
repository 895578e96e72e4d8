# `load-passes-without-fault`

Mended. `load` said that T3 held across a kill that nobody had carried out.

A tester, a model, found it with real processes. It takes an operator's slip: the kill that was announced with `--struck` is forgotten, or fails.

## How it showed

`load scenarios/kill.toml --struck kill=2` ran against a cluster in which nothing was killed. It printed "ok T3 worst pause across `kill`", with no note, and passed. It does the same without `--struck`. docs/test/fleet.md does say that the faults are yours to carry out. But the lab reads the cluster's status four times a second, so it knows that no server went away, and `trial` fails a fault that "never struck". The named server's players are also excused from T1 for 3 s.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`.

## The promise

"`verdicts` lists those that the run tested" (docs/test/verdicts.md).

## Cause

`watch` (testing/lab/src/load.rs) calls `fault_hit` by the clock alone.

## Fix

`Unseen` (`testing/lab/src/unseen.rs`) holds each kill, stop, restart and pause of 2 s or more, until the status shows its server going away. One that is left at the end "never struck", as in a trial. For other faults the report warns that nothing shows them.

## A first try

It looked for a restart only among servers that were up. A tester, a model, saw it fail a real restart, whose new process first showed as down. `a_restart_is_seen_though_the_new_process_first_shows_as_down` covers that.

## Tests

`a_load_fails_if_its_kill_never_struck_and_passes_if_it_did`, in `testing/end-to-end/lab/commands.rs`.

## Cost

None.
