# Skyreach: a step worth measuring

Every capacity figure includes the game's step and the size of its deltas. A step with no collision, or a state of padding, would
make the engine look better than it is. So the game came first, and its rules are frozen by a hash in `tests/determinism.rs`.
The budget was 100 to 250 ns a step, and under 55 bytes a delta for an active player.

## Choices

These were reasoned, and only the chosen option was built, so there are no figures for the others.

- **Plain integers, not a fixed-point crate.** A state stores `i32` positions and `i16` velocities, and the step works in `i64`.
  Then no stored value, however damaged, can overflow a product, and no operation needs a check. A unit of 1/16,384 m lets an `i32`
  span the 128 km world, and still gives gravity 32 units a step.
- **No tables.** The world is hashed from its seed and the sine is a polynomial (within 0.0005 at every angle). A height map or a sine
  table would share the cache with the players' states. Square roots are the standard library's `isqrt`.
- **One island a cell.** An island keeps 4 m from the sides of its cell, and a step is at most 0.5 m, so a step tests one island. Domes
  and keels are parabolas, whose height and slope need no root.
- **Stamps and rings.** A cooldown that counted down would be in every delta, and a stamp is in one. The trail holds each step's movement
  rather than its position: 8 aligned bytes with the yaw, and still exact.
- **Abilities are summed at every step**, from equipment and effects. A cached sum would be quicker, but it could disagree with its sources.
- **The limits share only the world's shape with the step.** That means a mistake in the shape itself would fool both.

## Cost

`cargo run --release -p skyreach --example step_cost`, on one core of a shared Xeon VM. Each player is stepped once in turn, after
40 s of play. Two runs:

| Players | Step | `check_limits` | Bot |
| --- | --- | --- | --- |
| 500 (0.6 MB) | 180, 179 ns | 62, 62 ns | 17, 17 ns |
| 10,000 (12 MB) | 191, 191 ns | 85, 85 ns | 40, 40 ns |

The states lie in one array and are visited in order, which helps the prefetcher. A server visits them in the order that packets arrive.

## What the bots do

`cargo test -p skyreach --test bots -- --nocapture` plays 100 bots for two minutes. The second row is the same test with `STEPS` at 360,000.

| | Running | Sprinting | Airborne | Gliding | Sliding | Islands found | Steps against a wall; a keel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 minutes | 14% | 19% | 21% | 41% | 5% | 134 | 1,464; 6,060 |
| 1 hour | 12% | 16% | 22% | 40% | 10% | 1,611 | 61,966; 180,265 |

Sliding doubles over the hour. We did not look into why; bots steer straight at their goal, cliff or not.

A delta against the previous tick, with its masks, averages **32.7 bytes** for an active bot and 4.0 for an idle one.
A delta against an older state is larger, by at least one trail entry for each tick.

## False alarms

A limit that cries wolf once in a billion steps would spoil a large trial. The hour above checked 36 million steps. With
`PROPTEST_CASES=200000 cargo test -p skyreach --test limits`, 600,000 runs of arbitrary inputs were checked at every step, a third of them
thrown at islands, the ground and the world's corner, and 20 million arbitrary states were stepped with overflow checks on.
There was no alarm and no panic. The hash is the same in debug and release builds on x86-64; it was not run on ARM or wasm for this entry.
