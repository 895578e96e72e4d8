# `mark-loop-ends-server`

Mended. If a mark made sound rules in C loop, their server ended and their player was quarantined. No release had this bug.

A tester, a model, found it with real processes.

## How it showed

The rules emit `while (count != laps)` at a halt, or search for their first blank slot. Each form showed in 2 runs of 2.

## Cause

The fix of [`spare-slot-ends-server`](spare-slot-ends-server.md) knew only of crashes. The watchdog blamed a stuck trial on its player, and a rehearsal that never ended counted as borne.

## Fix

The watchdog asks whether a call is a trial in the one place where it blames anybody. A rehearsal that has used half a second of CPU time has failed. One that has only been starved or asleep still proves nothing.

## Tests

`nor_does_one_that_makes_the_rules_loop`, in `sdk/host/tests/tally/events.rs`.

## Cost

Half a second at the start, for each mark on which the rules loop.

The marks have since [been deleted](../decisions/finding-events.md#no-more-guessing). `sdk/host/tests/tally/events.rs` still runs rules that check their ring.
