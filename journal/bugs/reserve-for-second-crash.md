# `reserve-for-second-crash`

Mended. After a crash, the others kept room for a second, and refused logins while under half busy.

A tester, a model, found it with real processes. It takes one crash.

## How it showed

Three servers had 1,200 players. After one was killed, all 400 newcomers were refused, while the other two were 43 and 44% busy. That was 2 runs of 2, and 0 of 1 without the kill.

## The promise

T5: "While there is room, 99% of logins get a state within 2 s" (docs/concepts/promises.md).

## Cause

Admission reckoned its reserve from the servers that were fit at that moment. So as soon as the reserve was used, a new one was kept for a second crash. The fleet's limit fell from 1.8 cores to 0.9 with three servers, and from 2.7 to 1.8 with four.
With two left it kept half, though a last server can confirm nothing alone. It also counted as heirs those servers that lacked the coordinator, and so could claim nothing.

## Fix

`health/reserve.rs` remembers the fleet as it was when it last had the most heirs. The workers that are left admit together what that fleet did, as far as they have time for it. So once the server is back, there is room for a first crash again.

- Their limits rise only as the absent server's shards arrive. Otherwise a crowd at the door would take the room of a draining server's players.
- That rise is exempt from the rule that a closed worker's limit rises only by 15% or more.
- An heir is a worker whose rank as a leader is above `Blind`, or any fit one if all are blind.
- After 15 minutes, or when a server is retired, the fleet counts as the smaller one that it is. Two servers that are left of three or more keep no room for each other.

[The decision](../decisions/the-reserve.md#while-a-server-is-away) has the options.

## Elsewhere

A drain, a rolling restart, a server that steps aside and a lost zone all go by the same rule.

## Tests

In `crates/node/tests/behaviour/reserve.rs`. Each failed before the fix:

- `the_survivors_of_a_crash_admit_what_the_whole_fleet_did_until_it_is_whole_again`
- `a_fleet_that_stays_smaller_keeps_room_for_a_crash_again_if_it_could_outlast_one`
- `servers_that_cannot_claim_a_shard_are_not_counted_as_heirs`

The tester's script was right in three runs of three. [The scenarios](../../reports/every-scenario.md#since-then) that showed it have since passed only at a light load.

## Cost

Newcomers can now fill the survivors to 85%, as those who were already playing always could. A second crash before the first server is back is then a shortage of CPU.
A fleet that is shrunk without retiring its servers has no reserve for 15 minutes.
