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
