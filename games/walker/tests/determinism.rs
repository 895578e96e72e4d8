//! Rapier's floating point gives the same bytes in every build.

use surefoot::bytemuck::bytes_of;
use surefoot::{Digest, Game, Movement, Playtest, SessionId};
use walker::Walker;

#[test]
fn replays_exactly_within_its_limits() {
    surefoot::assert_deterministic::<Walker>();
}

#[test]
#[cfg_attr(feature = "planted-cos", should_panic(expected = "wasm differs at byte"))]
fn wasm_steps_as_the_servers_do() {
    let flags: &[_] = if cfg!(feature = "planted-cos") { &["--features=planted-cos"] } else { &[] };
    let wasm = surefoot::web::build_wasm(env!("CARGO_MANIFEST_DIR"), flags).unwrap();
    surefoot::web::assert_same_in_wasm::<Walker>(&wasm);
}

/// This also runs on 64-bit ARM and on Windows. It has no rollbacks, which take minutes in an
/// emulator. The bots must meet walls and blocks, or it would cover little more than a flat floor.
#[test]
fn bots_play_to_the_known_hash() {
    let (mut states, mut at_a_wall, mut on_a_block) = (Vec::new(), 0, 0);
    for seed in 0..6 {
        let game = Walker::new(seed);
        let (mut state, mut bot) = (game.spawn(SessionId(seed)), game.bot(seed, Movement::Active));
        for _ in 0..10_000 {
            let input = game.play(&mut bot, &state);
            game.step(&mut state, &input);
            states.extend_from_slice(bytes_of(&state));
            let [x, y, z] = state.position;
            at_a_wall += u32::from(x.abs().max(z.abs()) > 15.0);
            on_a_block += u32::from(state.is_grounded != 0 && y > 1.3);
        }
    }
    assert!(at_a_wall > 100 && on_a_block > 100, "{at_a_wall} and {on_a_block} ticks");
    assert_eq!(Digest::of(&[&states]).to_string(), "71cf4bbee4f85d01");
}
