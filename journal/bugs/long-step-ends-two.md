# `long-step-ends-two`

Mended. A step that took 60 to 100 ms and then returned could end two servers, and leave its player unreadable.

A tester, a model, found it with real processes. It takes one input whose step is long and then returns. A brief delay of etcd makes it likely, but is not needed.

## How it showed

One step takes 100 ms, and etcd pauses for 160 ms. **Two of four servers abort.** Their common shards stall until one is restarted: 7 of 20 other players stood still in the first run. The player is quarantined for `replay`, and a read gets 409. By the runbook, a plain release may then end a third server, and `--accept-loss` gives up saved steps.

Runs that showed it: 4 of 4. With steps that do not return in time, 0 of 3, with 16 players in each. With no fault of etcd and steps of 60 to 70 ms, it showed in 1 of 2 runs of up to 30 players.

## The promise

S12: "If the code loops, hangs or crashes, one server at most is lost for that player", who is quarantined "with its last saved state".

## Cause

`Watchdog::run` (`server/src/worker/watchdog.rs`) does not hold the worker while it reports. The call returns, and since it began untimed, `Stepper::step` logs only its input. The heir replays that, because `Replay::attempt` heeds only reports of `Call::Replay`. It has read the first report, so `report_crash` (`coordinator/src/records.rs`) starts after that one, and calls it the first again.

## Elsewhere

Steps of up to 74 ms also passed the leader's watchdog unnoticed. They stay in the log for up to 5 s, where an ordinary failover or handover can meet them.

## Fix

When the watchdog sees a long call, it has that step logged by its result, so that no heir replays it. It sets a mask that every step reads anyway. That also covers steps which are too short to be blamed.

And a server that fails on a player with an unreleased report starts afresh, and does not end.

## Tests

`a_step_that_only_the_watchdog_saw_to_be_long_is_logged_by_its_result`, in `crates/node/src/guard.rs`.

## Cost

None.
