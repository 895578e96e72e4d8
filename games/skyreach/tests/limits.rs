//! No input or command breaks the limits, and the limits catch a state that was tampered with.

use proptest::collection::vec;
use proptest::prelude::*;
use skyreach::{Ability, Command, Input, METRE, Skyreach, State, WORLD_EDGE, to_metres};
use surefoot::fixed::Rng;
use surefoot::{Game, Playtest, SessionId};

/// Any inputs, each held for a while, because noise that changes at every step goes nowhere.
fn inputs() -> impl Strategy<Value = Vec<(Input, u32)>> {
    let input = any::<[u16; 3]>().prop_map(bytemuck::cast);
    vec((input, prop_oneof![1..3u32, 1..80u32]), 1..30)
}

/// Checks every step against the one before, and against the first.
fn hold(world: &Skyreach, mut state: State, inputs: &[(Input, u32)]) -> Result<(), TestCaseError> {
    let first = state;
    prop_assert_eq!(world.check_limits(&first, &first, 0), Ok(()));
    let each = inputs.iter().flat_map(|(input, steps)| (0..*steps).map(move |_| input));
    for (input, steps) in each.zip(1..) {
        let before = state;
        world.step(&mut state, input);
        prop_assert_eq!(world.check_limits(&before, &state, 1), Ok(()));
        prop_assert_eq!(world.check_limits(&first, &state, steps), Ok(()));
        prop_assert_eq!(state.rewind(1), Some((before.position, before.yaw)));
    }
    Ok(())
}

/// A player at the top of every ability, whose clock is about to wrap.
fn champion(world: &Skyreach) -> State {
    let mut state = world.spawn(SessionId(0));
    state.steps = u32::MAX - 100;
    state.stamps.arrived = state.steps;
    state.equipment[0].bonuses = [i8::MAX; 8];
    state
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn any_inputs(seed: u64, session: u64, inputs in inputs()) {
        let world = Skyreach::new(seed);
        hold(&world, world.spawn(SessionId(session)), &inputs)?;
    }

    #[test]
    fn any_inputs_after_any_commands(commands: [[u32; 4]; 3], inputs in inputs()) {
        let world = Skyreach::new(1);
        let mut state = champion(&world);
        commands.iter().for_each(|&bytes| world.command(&mut state, &bytemuck::cast(bytes)));
        hold(&world, state, &inputs)?;
    }

    #[test]
    fn thrown_at_rock_or_teleported_into_it(
        seed: u64,
        target in 0..3,
        offset in prop::array::uniform3(-32.0..32.0),
        throw in prop::array::uniform3(-60.0..60.0),
        inputs in inputs(),
    ) {
        let world = Skyreach::new(seed);
        let island = world.islands_near(0, 0, 500 * METRE).next().unwrap();
        let targets = [[island.x, island.y, island.z], [0; 3], [WORLD_EDGE, 0, -WORLD_EDGE]];
        let point = [0, 1, 2].map(|axis| to_metres(targets[target as usize][axis]) + offset[axis]);
        let mut state = champion(&world);
        world.command(&mut state, &Command::teleport(point));
        world.command(&mut state, &Command::impulse(throw));
        hold(&world, state, &inputs)?;
    }

    #[test]
    fn nothing_panics_on_any_state(seed: u64, steps: u64, extreme: bool) {
        let (world, mut rng) = (Skyreach::new(seed), Rng::new(seed));
        for _ in 0..100 {
            let mut state: State = rng.any();
            if extreme {
                let bytes = bytemuck::bytes_of_mut(&mut state);
                bytes.iter_mut().for_each(|b| *b = [0, 3, 0x7f, 0x80, 0xff][usize::from(*b % 5)]);
            }
            if rng.one_in(2) {
                state.position[1] = rng.between(0, 256 * METRE) as i32;
            }
            let before = state;
            let _ = (state.view(), state.rewind(100), world.position(&state));
            world.play(&mut world.bot(seed, Default::default()), &state);
            if rng.one_in(2) {
                world.command(&mut state, &rng.any());
            }
            world.step(&mut state, &rng.any());
            for steps in [0, 1, steps] {
                state.steps = before.steps.wrapping_add(steps as u32);
                let _ = world.check_limits(&before, &state, steps);
            }
        }
    }
}

#[test]
fn each_kind_of_tampering_is_named() {
    let world = Skyreach::new(1);
    let island = world.islands_near(0, 0, 500 * METRE).next().unwrap();
    let mut before = world.spawn(SessionId(1));
    world.command(&mut before, &Command::teleport([0.0, 500.0, 0.0]));
    world.command(&mut before, &Command::effect(Ability::Speed, 50, 10.0));
    before.stamina = 5_000;
    let mut honest = before;
    world.step(&mut honest, &Input::default());
    let caught = |limit: &str, tamper: &dyn Fn(&mut State)| {
        let mut after = honest;
        tamper(&mut after);
        let complaint = world.check_limits(&before, &after, 1).unwrap_err();
        assert!(complaint.starts_with(limit), "{limit}: {complaint}");
    };
    caught("bounds", &|state| state.position[0] = i32::MAX);
    caught("geometry", &|state| state.position[1] = 0);
    caught("geometry", &|state| state.position = [island.x, island.y, island.z].map(|v| v as i32));
    caught("speed", &|state| state.velocity[0] = 9_000);
    caught("acceleration", &|state| state.velocity[0] = 200);
    caught("distance", &|state| state.position[2] += 1);
    caught("stamina", &|state| state.stamina += 50);
    caught("cooldown", &|state| state.record.dashes += 2);
    caught("clock", &|state| state.steps += 1);
}
