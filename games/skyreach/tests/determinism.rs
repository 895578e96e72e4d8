//! Skyreach replays exactly, and its rules do not change by accident.

use skyreach::Skyreach;
use surefoot::{Game, assert_deterministic};

/// Saved logs replay only under the rules that wrote them, and benchmarks compare only under the
/// same rules and bots. If a change to the rules moves this hash, raise `Skyreach::VERSION` too.
#[test]
fn replays_exactly_under_the_frozen_rules() {
    assert_eq!(Skyreach::VERSION, 1);
    assert_eq!(assert_deterministic::<Skyreach>(), 9_997_474_357_272_175_390);
}

/// Skyreach has no floats, but this program is built and run for every system that clients use.
#[test]
fn mul_add_rounds_once() {
    for n in (1..2_000u32).map(|it| it.wrapping_mul(0x9e37_79b9)) {
        // Each product has more bits than its type holds, and integers give the exact result.
        let [a, b, c] = std::hint::black_box([n, n.rotate_left(11), n.rotate_left(22)]);
        let exact = i128::from(a) * i128::from(b) - i128::from(c);
        assert_eq!(f64::from(a).mul_add(b.into(), -f64::from(c)), exact as f64, "{a} {b} {c}");
        let [a, b, c] = [a >> 16, b >> 16, c >> 16];
        let exact = i64::from(a) * i64::from(b) - i64::from(c);
        assert_eq!((a as f32).mul_add(b as f32, -(c as f32)), exact as f32, "{a} {b} {c}");
    }
}

#[test]
fn round_takes_only_a_half_for_a_tie() {
    use std::hint::black_box;
    assert_eq!(black_box([0.5f32.next_down(), 0.5, -2.5]).map(f32::round), [0.0, 1.0, -3.0]);
    assert_eq!(black_box([0.5f64.next_down(), 0.5, -2.5]).map(f64::round), [0.0, 1.0, -3.0]);
}
