# `refused-with-three-followers`: a quick ramp of logins is refused while there is room

Open. No fix has been tried. A tester, a model, saw it on a fleet with 200,000 players and three followers, at `04a29ea8`. It breaks T5.

## How it showed

4,671 logins were refused as `at_capacity` in the ramp's last 3 s, with the busiest worker at 61 to 65%. All got in later, and the run was 99.3% on time.
With two followers, half-idle workers have refused 4,991 of 38,500 and 8,293 of 40,000.

## The cause, by reading

A worker tells the fixed cost of its passes from that of its sessions by comparing two sizes, and takes no size at which it grew by over a fifth a second (`node/src/health/usage.rs`). After a quick ramp, all of its time therefore counts as its sessions'.
[`absence-opens-logins`](absence-opens-logins.md) has the same cause. The cure to try is to measure the passes' own time.

## Test

`a_quick_ramp_is_not_refused_sooner_than_a_slow_one`, in `node/src/health/admission.rs`.
