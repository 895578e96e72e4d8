# `fast-clock-runs-players-ahead`

Mended. If one server's clock ran faster than the others', its players' world time gained on the cluster's without bound.

A tester, a model, found it with real processes. It takes one clock that drifts, or that NTP slews. Linux applies both to `CLOCK_BOOTTIME` too.

## How it showed

With a clock that is 1% fast, that server's players led `/v1/time` by 340 to 400 ms after 35 s, and the lead grew by about 10 ms a second. By extrapolation, 100 ppm passes the bound in half an hour, and a clock that is slewed forward by a minute leaves its players a minute ahead, with doors that open early and events that are misdated.

Runs that showed it: 3 of 3, and 0 of 1 with `--control` (50 to 60 ms).

libfaketime cannot reach the worker's `CLOCK_BOOTTIME`. So the script leaves server 1 alone, slows the wall clocks of the other two, and judges only server 1's players, against server 2's `/v1/time`. To server 1 that is the same. No machine's clock was really slewed.

## The promise

A player "leads by at most 220 ms", and one wrong clock does not move the time (docs/build/world.md; W1, W1e). Only "most servers" being ahead is excused.

## Cause

`ShardClock` (crates/node/src/state/clock.rs) gives credit by the leader's own time, and clients keep that pace. Each step adds a tick, and `Briefing::give` (crates/node/src/surroundings.rs) only ever raises an online player's time. Nothing holds the shard's clock to the agreed date.

## Fix

Whenever a vote slews the date back by a millisecond, the clocks of that worker's shards stand still for as long. Clients follow their credit, and so keep the agreed pace.

## Elsewhere

The slew is 1% at most, which is also the drift that S7 allows a clock. A clock that runs faster still takes its players ahead, by the excess.

## Tests

`a_leader_whose_clock_runs_fast_gives_its_players_only_the_agreed_time`, in `crates/node/tests/behaviour/time/dates.rs`.

## Cost

None.
