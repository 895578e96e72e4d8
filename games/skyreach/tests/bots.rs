//! The bots are a fair load: they use the whole controller, and their replies are small.

use std::collections::BTreeMap;

use skyreach::{Contact, Mode, Skyreach, State};
use surefoot::{Game, Movement, Playtest, SessionId};

const BOTS: u64 = 100;
const STEPS: u64 = 12_000;

/// Plays two minutes of each bot, and shows every step to `watch`.
fn play(movement: Movement, mut watch: impl FnMut(&State, &State)) {
    let world = Skyreach::new(1);
    for seed in 0..BOTS {
        let (mut bot, mut state) = (world.bot(seed, movement), world.spawn(SessionId(seed)));
        for _ in 0..STEPS {
            let before = state;
            world.step(&mut state, &world.play(&mut bot, &before));
            assert_eq!(world.check_limits(&before, &state, 1), Ok(()));
            watch(&before, &state);
        }
    }
}

/// The changed bytes, and a mask byte for each group of 8 and each block of 64 that has any.
fn mean_delta_bytes(movement: Movement) -> f64 {
    let mut total = 0;
    play(movement, |before, after| {
        for size in [1, 8, 64] {
            let chunks = |state| bytemuck::bytes_of::<State>(state).chunks(size);
            total += chunks(before).zip(chunks(after)).filter(|(old, new)| old != new).count();
        }
    });
    let mean = total as f64 / (BOTS * STEPS) as f64;
    println!("{movement:?}: {mean:.1} bytes a delta");
    mean
}

#[test]
fn active_bots_use_every_mode_and_hit_every_surface() {
    let mut modes = BTreeMap::<Mode, u64>::new();
    let mut contacts = [0; 5];
    let (mut still, mut islands, mut furthest) = (0, 0, 0);
    play(Movement::Active, |before, after| {
        assert_ne!(before.yaw, after.yaw);
        *modes.entry(after.mode()).or_default() += 1;
        for (bit, steps) in contacts.iter_mut().enumerate() {
            *steps += u64::from(after.contacts >> bit & 1);
        }
        still += u64::from(before.position == after.position);
        islands += u64::from(after.record.islands - before.record.islands);
        furthest = after.position[0].abs().max(furthest);
    });
    println!("{modes:?}\ncontacts {contacts:?}, {islands} islands found, {still} steps still");
    assert_eq!(modes.len(), 5);
    assert!(modes.values().all(|&steps| steps > BOTS * STEPS / 100));
    assert_eq!(Contact::ISLAND_KEEL, 1 << (contacts.len() - 1));
    assert!(contacts.iter().all(|&steps| steps > BOTS));
    assert!(islands > BOTS / 2);
    assert!(still < BOTS * STEPS / 1_000);
    assert!(i64::from(furthest) < 1_000 * skyreach::METRE);
}

#[test]
fn deltas_are_small() {
    assert!(mean_delta_bytes(Movement::Active) < 55.0);
    assert!(mean_delta_bytes(Movement::Idle) < 10.0);
}
