//! The recipe for instances: copies of one dungeon, which lie far apart for all but the rules.

use surefoot_game::{Game, Presence, Region, SessionId, Tick};
use surefoot_view::home_of;

use crate::rig::{Rig, range};

const WIDTH_MM: u32 = 100_000;
/// More than the width and 1.1 view ranges together.
const APART_MM: i64 = 1_000_000;

struct Dungeons;

impl Game for Dungeons {
    const NAME: &'static str = "dungeons";
    const VERSION: u32 = 1;

    type State = [u32; 2];
    type Input = u8;
    type Command = u32;

    fn new(_world_seed: u64) -> Dungeons {
        Dungeons
    }

    fn spawn(&self, _session: SessionId) -> Self::State {
        [0, 0]
    }

    fn step(&self, [_, x]: &mut Self::State, pace: &u8) {
        *x = x.saturating_add((*pace).into()).min(WIDTH_MM);
    }

    fn filler(&self, _state: &Self::State) -> u8 {
        0
    }

    fn command(&self, [instance, x]: &mut Self::State, enter: &u32) {
        (*instance, *x) = (*enter, 0);
    }

    fn position(&self, &[instance, x]: &Self::State) -> [i64; 3] {
        [i64::from(instance) * APART_MM + i64::from(x), 0, 0]
    }
}

fn walker(session: u64, instance: u32, steps: u32) -> Presence {
    let mut state = Dungeons.spawn(SessionId(session));
    Dungeons.command(&mut state, &instance);
    (0..steps).for_each(|_| Dungeons.step(&mut state, &u8::MAX));
    Presence::of(&Dungeons, SessionId(session), Tick(0), &state)
}

#[test]
fn a_player_sees_only_those_in_its_instance_and_others_once_it_is_sent_to_theirs() {
    let mut rig = Rig::new(3, [[0; 3]; 4]);
    for (session, instance, steps) in [(0, 1, 0), (1, 1, 999), (2, 0, 999), (3, 70_000, 0)] {
        rig.players[session as usize].0 = walker(session, instance, steps);
    }
    for (instance, seen) in [(1, 1), (70_000, 3)] {
        rig.players[0].0.position_mm = walker(0, instance, 0).position_mm;
        rig.pass.tile = range().tile_of(rig.players[0].0.position_mm);
        rig.run(200, |_| {});
        assert_eq!(Vec::from_iter(rig.neighbours.iter().map(|it| it.session.0)), [seen]);
    }
}

#[test]
fn instances_have_their_own_facts_and_spread_over_the_view_servers() {
    let door = Region::around(walker(0, 5, 0).position_mm, WIDTH_MM.into());
    assert_eq!(
        [4, 5, 6].map(|it| door.holds(walker(0, it, 999).position_mm)),
        [false, true, false]
    );

    let servers = Vec::from_iter(Rig::new(3, [[0; 3]]).servers.iter().map(|it| it.name));
    let home = |instance| home_of(range().tile_of(walker(0, instance, 0).position_mm), &servers);
    assert!((0..3).all(|server| (0..300).filter(|it| home(*it) == Some(server)).count() > 70));
}
