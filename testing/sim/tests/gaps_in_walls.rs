//! Open ways past a standing wall, with a view server's real offers and the engine's real step.
//!
//! The guards stand along `z` at `x` = 0, and the cheat names no offer. Each bug has a twin in which the wall holds.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{
    Body, Contact, Game, Knowledge, Near, OfferName, Offers, Pod, Presence, SessionId,
    Surroundings, SurroundingsLayout, Tick, Time, Touch, WorldTime, Zeroable,
};
use surefoot_view::{Dealer, Frame, OfferSettings, Offerer, ViewServer, World};
use surefoot_wire::view::Range;
use surefoot_wire::{Key, ShardId};

/// Each is a tick's move at 10 m/s.
const AHEAD: [i8; 3] = [100, 0, 0];
const UP: [i8; 3] = [0, 100, 0];
/// The ticks between two offers.
const ROUND: usize = 5;
/// Fewer than any player may bank.
const BANKED: usize = 40;

/// A game in which every move slides.
struct Flyers;

#[derive(Clone, Copy, Pod, Zeroable)]
#[bytemuck(crate = "surefoot_game::bytemuck")]
#[repr(C)]
struct State {
    position: [i32; 3],
    touch: Touch,
    is_ghost: u64,
    world: Surroundings,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[bytemuck(crate = "surefoot_game::bytemuck")]
#[repr(C)]
struct Input {
    movement: [i8; 3],
    offer: OfferName,
}

impl Game for Flyers {
    const NAME: &'static str = "flyers";
    const VERSION: u32 = 1;

    type State = State;
    type Input = Input;
    type Command = ();

    fn new(_world_seed: u64) -> Flyers {
        Flyers
    }

    fn spawn(&self, _session: SessionId) -> State {
        State::zeroed()
    }

    fn step(&self, state: &mut State, input: &Input) {
        self.step_among(state, input, &Near::nobody());
    }

    /// A ghost becomes solid as soon as it steps.
    fn step_among(&self, state: &mut State, input: &Input, near: &Near) {
        state.world.advance();
        state.is_ghost = 0;
        let moved = near.slide(self.position(state), input.movement.map(i64::from), |it| it);
        state.position = [0, 1, 2].map(|axis| state.position[axis] + moved[axis] as i32);
    }

    fn filler(&self, _state: &State) -> Input {
        Input::zeroed()
    }

    fn command(&self, _state: &mut State, (): &()) {}

    fn position(&self, state: &State) -> [i64; 3] {
        state.position.map(i64::from)
    }

    fn surroundings(&self) -> Option<SurroundingsLayout> {
        Some(SurroundingsLayout::of(|state: &State| &state.world))
    }

    fn contact(&self) -> Option<Contact> {
        Some(Contact::of(|state: &State| &state.touch, |input: &Input| &input.offer))
    }

    fn body(&self, state: &State) -> Option<Body> {
        (state.is_ghost == 0).then(Body::default)
    }
}

struct Scene {
    cheat: State,
    offers: Offers,
    /// The guards and the cheat's friends.
    others: Vec<[i64; 3]>,
    view: (ViewServer, Dealer, World, Offerer),
}

impl Scene {
    /// The cheat faces the middle of a gap, and its friends stand on one spot just behind it.
    fn new(guards_apart: i64, [x, y]: [i32; 2], friends: usize) -> Scene {
        let (address, range) = (SocketAddr::from(([192, 0, 2, 1], 1)), Range::new(200_000));
        let me = ViewServer { players: address, players_ipv6: None, admin: address };
        let contact = Flyers.contact().unwrap();
        let offerer = Offerer::new(OfferSettings { me, range, shards: 1, contact, riding: None });
        let guards = [-3, -1, 1, 3].map(|it| [0, 0, it * guards_apart / 2]);
        Scene {
            cheat: State { position: [x, y, 0], ..State::zeroed() },
            offers: Offers::NONE,
            others: [&guards[..], &vec![[(x - 10).into(), y.into(), 0]; friends]].concat(),
            view: (me, Dealer::new(range), World::default(), offerer),
        }
    }

    /// Makes the cheat an offer, and then steps it by all of `moves`.
    fn round(&mut self, moves: &[[i8; 3]]) {
        let Scene { cheat, offers, others, view: (me, dealer, world, offerer) } = self;
        let time = cheat.world.now();
        let now = Time(0) + Duration::from_millis(10 * time.0 + 10);
        let own = (Flyers.position(cheat), Flyers.body(cheat));
        let all = [own].into_iter().chain(others.iter().map(|it| (*it, Some(Body::default()))));
        let players = all.zip(0..).map(|((position_mm, body), id)| {
            let (session, tick) = (SessionId(id), Tick(time.0));
            (Presence { session, tick, position_mm, body, ..Presence::default() }, Key([0; 16]))
        });
        let parts = dealer.deal(&[*me], vec![(ShardId(0), WorldTime(0), players.collect())]);
        let parts = parts.into_iter().next().unwrap();
        let frame = Frame { views: vec![*me], parts, ..Frame::default() };
        world.handle_frame(now, Frame::read(&frame.write()).unwrap());
        offerer.offer_to_all(
            &world.snapshot(now),
            |_, _| true,
            |_, offer| {
                if offer.own.session == SessionId(0) {
                    offers.insert(offers.date(offer, time + 1));
                }
            },
        );
        for &movement in moves {
            let input = Input { movement, offer: OfferName::NONE };
            offers.step(&Flyers, cheat, &input, Knowledge::Full);
        }
    }

    /// With a fresh offer at every round.
    fn walks_through(mut self) -> bool {
        (0..20).for_each(|_| self.round(&[AHEAD; ROUND]));
        self.cheat.position[0] > 0
    }

    /// It climbs for so many ticks, and spends the rest of its banked time on going ahead.
    fn bursts_through(mut self, climb: usize) -> bool {
        self.round(&[vec![UP; climb], vec![AHEAD; BANKED - climb]].concat());
        self.cheat.position[0] > 0
    }
}

#[test]
fn guards_who_stand_1100_mm_apart_stop_a_lone_cheat() {
    assert!(!Scene::new(1_100, [-300, 0], 0).walks_through());
}

#[test]
fn guards_who_stand_960_mm_apart_stop_a_cheat_whose_friends_fill_its_slots() {
    assert!(!Scene::new(960, [-300, 0], 8).walks_through());
}

#[test]
#[should_panic(expected = "fence-narrower-than-core")]
fn guards_who_stand_1100_mm_apart_stop_a_cheat_whose_friends_fill_its_slots() {
    assert!(!Scene::new(1_100, [-300, 0], 8).walks_through(), "fence-narrower-than-core");
}

#[test]
fn guards_stop_a_cheat_in_a_stack_on_their_level_and_one_with_twelve_friends_a_metre_above() {
    assert!(!Scene::new(800, [-310, 0], 33).walks_through());
    assert!(!Scene::new(800, [-310, 1_000], 12).walks_through());
}

#[test]
#[should_panic(expected = "fence-misses-heights")]
fn guards_stop_a_cheat_in_a_stack_a_metre_above() {
    assert!(!Scene::new(800, [-310, 1_000], 33).walks_through(), "fence-misses-heights");
}

#[test]
fn guards_stop_a_lone_cheat_who_climbs_to_them_in_one_burst() {
    assert!(!Scene::new(800, [-1_000, -2_400], 0).bursts_through(24));
}

#[test]
#[should_panic(expected = "fence-misses-heights")]
fn guards_stop_a_cheat_with_friends_who_climbs_to_them_in_one_burst() {
    assert!(!Scene::new(800, [-1_000, -2_400], 8).bursts_through(24), "fence-misses-heights");
}

#[test]
fn guards_stop_the_burst_of_a_cheat_who_was_always_solid() {
    assert!(!Scene::new(800, [-3_000, 0], 0).bursts_through(0));
}

#[test]
#[should_panic(expected = "newly-solid-unfenced")]
fn guards_stop_the_burst_of_a_cheat_who_has_just_become_solid() {
    let mut scene = Scene::new(800, [-3_000, 0], 0);
    scene.cheat.is_ghost = 1;
    assert!(!scene.bursts_through(0), "newly-solid-unfenced");
}
