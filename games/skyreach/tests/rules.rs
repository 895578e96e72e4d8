//! What a player would notice: speeds, jumps, reachable islands, and commands.

use skyreach::{Ability, Command, Contact, Input, Island, METRE, Mode, Skyreach, State, to_metres};
use surefoot::{Game, SessionId};

/// A player with no bonuses, and an island to try things on.
struct Trial {
    world: Skyreach,
    island: Island,
    state: State,
}

impl Trial {
    fn on_an_island() -> Trial {
        let world = Skyreach::new(1);
        let mut islands = world.islands_near(0, 0, 500 * METRE);
        let island = islands.find(|island| island.radius > 25 * METRE).unwrap();
        drop(islands);
        let mut state = world.spawn(SessionId(1));
        state.equipment.iter_mut().for_each(|item| item.bonuses = [0; 8]);
        let mut trial = Trial { world, island, state };
        trial.teleport([island.x, island.y, island.z]);
        trial.hold(Input::default(), 1);
        trial
    }

    fn teleport(&mut self, point: [i64; 3]) {
        self.world.command(&mut self.state, &Command::teleport(point.map(to_metres)));
    }

    /// Returns the greatest height reached, in metres.
    fn hold(&mut self, input: Input, steps: u32) -> f64 {
        let heights = (0..steps).map(|_| {
            self.world.step(&mut self.state, &input);
            self.state.position[1]
        });
        to_metres(heights.max().unwrap().into())
    }

    fn east_m_s(&self) -> f64 {
        self.state.view().velocity_m_s[0]
    }
}

fn east() -> Input {
    Input::facing(90.0, 0.0).moving(1.0, 0.0)
}

#[track_caller]
fn assert_near(value: f64, expected: f64) {
    assert!((value / expected - 1.0).abs() < 0.1, "{value} is not about {expected}");
}

#[test]
fn a_teleport_into_an_island_ends_on_top_of_it() {
    let Trial { state, island, .. } = Trial::on_an_island();
    assert_eq!(i64::from(state.position[1]), island.profile(0).1);
    assert_eq!((state.mode(), state.record.islands), (Mode::Running, 1));
}

#[test]
fn runs_sprints_and_stops() {
    let mut trial = Trial::on_an_island();
    trial.hold(east(), 30);
    assert_near(trial.east_m_s(), 6.0);
    trial.hold(east().holding(Input::SPRINT), 30);
    assert_near(trial.east_m_s(), 10.0);
    assert!(trial.state.view().stamina < 1.0);
    trial.hold(Input::default(), 35);
    assert_eq!(trial.state.velocity, [0; 3]);
}

#[test]
fn a_diagonal_stick_and_spare_buttons_gain_nothing() {
    let mut trial = Trial::on_an_island();
    trial
        .hold(Input { forward: -128, right: -128, buttons: 0xf0, ..Input::facing(225.0, 0.0) }, 30);
    let [x, _, z] = trial.state.view().velocity_m_s;
    assert!(x.hypot(z) < 6.1);
}

#[test]
fn a_held_jump_is_one_jump() {
    let mut trial = Trial::on_an_island();
    let ground = trial.state.view().position_m[1];
    assert_near(trial.hold(Input::default().holding(Input::JUMP), 300) - ground, 1.6);
    assert_eq!(trial.state.record.jumps, 1);
}

#[test]
fn an_effect_ends() {
    let mut trial = Trial::on_an_island();
    trial.world.command(&mut trial.state, &Command::effect(Ability::Speed, 50, 0.5));
    trial.hold(east(), 50);
    assert_near(trial.east_m_s(), 9.0);
    trial.hold(east(), 20);
    assert_near(trial.east_m_s(), 6.0);
}

#[test]
fn a_wall_turns_a_player_without_stopping_it() {
    let mut trial = Trial::on_an_island();
    let Island { x, y, z, radius, .. } = trial.island;
    trial.teleport([x - radius - METRE, y - 2 * METRE, z]);
    trial.world.command(&mut trial.state, &Command::impulse([20.0, 0.0, 20.0]));
    trial.hold(Input::default(), 10);
    assert_eq!(trial.state.record.crashes, 1);
    assert!(trial.east_m_s() < 3.0 && trial.state.view().velocity_m_s[2] > 18.0);
}

#[test]
fn an_updraft_lifts_a_player_from_the_ground_to_above_the_first_islands() {
    let mut trial = Trial::on_an_island();
    let updraft = trial.world.updrafts_near(0, 0, 0).next().unwrap();
    trial.teleport([updraft.x, 0, updraft.z]);
    trial.hold(Input::default(), 1);
    assert_ne!(trial.state.contacts & (Contact::GROUND | Contact::CLIFF), 0);
    let soar = Input::default().moving(-1.0, 0.0).holding(Input::JUMP | Input::GLIDE);
    assert!(trial.hold(soar, 1_000) > 130.0);
}

#[test]
fn the_trail_goes_back_one_second_exactly() {
    let mut trial = Trial::on_an_island();
    assert_eq!(trial.state.rewind(2), None);
    trial.hold(east(), 77);
    let then = trial.state;
    trial.hold(Input::facing(10.0, 0.0).moving(1.0, 1.0).holding(Input::JUMP), 100);
    assert_eq!(trial.state.rewind(100), Some((then.position, then.yaw)));
    assert_eq!(trial.state.rewind(101), None);
}

#[test]
fn commands_and_states_have_json_forms() {
    let parse = serde_json::from_str::<Command>;
    let teleport = parse(r#"{"teleport": {"x": 10, "y": 400.5, "z": -3}}"#).unwrap();
    let effect = parse(r#"{"effect": {"ability": "lift", "percent": 20, "seconds": 5}}"#).unwrap();
    assert_eq!(effect, Command::effect(Ability::Lift, 20, 5.0));
    assert!(parse(r#"{"teleport": {"x": 10}}"#).is_err());

    let Trial { world, mut state, .. } = Trial::on_an_island();
    world.command(&mut state, &teleport);
    let json = serde_json::to_value(state).unwrap();
    assert_eq!(json["position_m"], serde_json::json!([10.0, 400.5, -3.0]));
    assert_eq!(json["mode"], "airborne");
}
