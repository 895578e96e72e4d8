//! How a game's types are read from JSON.

use surefoot_game::{Surroundings, SurroundingsLayout};

#[test]
fn a_float_in_a_fact_is_read_to_its_last_bit() {
    let layout = SurroundingsLayout::of(|state: &Surroundings<f64, 1>| state);
    let read = (layout.parse_fact)("-9.089281251010657").unwrap();
    assert_eq!(read, (-9.089_281_251_010_657_f64).to_le_bytes());
}
