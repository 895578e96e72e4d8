//! Whom offers hold, who is sent them, and which of them a server takes.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::fixed::Rng;
use surefoot_game::{
    Body, Contact, Fence, FenceSide, MAX_CANDIDATES, Offer, OfferedBody, Presence, Riding, Seat,
    SessionId, Tick, Time, WorldTime,
};
use surefoot_view::{
    Dealer, Frame, OfferDrop, OfferDrops, OfferSettings, Offerer, ViewServer, World, home_of,
};
use surefoot_wire::{Key, ShardId};

use crate::rig::{HIDDEN, Server, range};

const CONTACT: Contact = Contact::at(0, 0);
const SHARDS: u16 = 2;

/// A server with two shards, and view servers with three threads each.
struct Scrum {
    now: Time,
    players: Vec<Presence>,
    /// A shard whose reads reach no view server.
    silent: Option<ShardId>,
    dealer: Dealer,
    names: Vec<ViewServer>,
    views: Vec<(World, Vec<Offerer>)>,
}

fn shard_of(session: SessionId) -> ShardId {
    ShardId(session.0 as u16 % SHARDS)
}

fn offered(it: &Presence) -> OfferedBody {
    let (time, body) = (WorldTime(it.tick.0), it.body.unwrap_or_default());
    OfferedBody { session: it.session, time, position_mm: it.position_mm, body }
}

fn ids(offer: &Offer) -> Vec<u64> {
    offer.bodies.iter().map(|it| it.session.0).collect()
}

impl Scrum {
    fn new(view_servers: u16, positions_mm: impl IntoIterator<Item = [i64; 3]>) -> Scrum {
        let names = Vec::from_iter((0..view_servers).map(|it| Server::new(it).name));
        let view = |&me: &ViewServer| {
            let riding = Some(Riding::default());
            let settings =
                OfferSettings { me, range: range(), shards: SHARDS, contact: CONTACT, riding };
            (World::default(), Vec::from_iter((0..3).map(|nth| Offerer::sharing(settings, nth, 3))))
        };
        let solid = |(position_mm, id)| Presence {
            session: SessionId(id),
            tick: Tick(1_000),
            position_mm,
            body: Some(Body::default()),
            ..Presence::default()
        };
        Scrum {
            now: Time(0),
            players: positions_mm.into_iter().zip(0..).map(solid).collect(),
            silent: None,
            dealer: Dealer::new(range()),
            views: names.iter().map(view).collect(),
            names,
        }
    }

    /// Each player's offer, with the view server that has made it.
    fn round(&mut self) -> BTreeMap<u64, (ViewServer, Offer)> {
        self.now += Duration::from_millis(50);
        self.players.iter_mut().for_each(|it| it.tick = it.tick + 5);
        let read = |shard| {
            let players = self.players.iter().filter(|it| shard_of(it.session) == shard);
            (shard, WorldTime(0), players.map(|it| (*it, Key([0; 16]))).collect())
        };
        let reads = (0..SHARDS).map(ShardId).filter(|it| Some(*it) != self.silent).map(read);
        let (parts, mut offers) = (self.dealer.deal(&self.names, reads.collect()), BTreeMap::new());
        for ((parts, (world, offerers)), name) in
            parts.into_iter().zip(&mut self.views).zip(&self.names)
        {
            let frame = Frame { views: self.names.clone(), parts, ..Frame::default() };
            world.handle_frame(self.now, Frame::read(&frame.write()).unwrap());
            let snapshot = world.snapshot(self.now);
            for offerer in offerers {
                let is_shown = |_: &Presence, other: &Presence| other.visibility != HIDDEN;
                offerer.offer_to_all(&snapshot, is_shown, |shard, offer| {
                    assert_eq!(shard, shard_of(offer.own.session));
                    assert!(offers.insert(offer.own.session.0, (*name, offer)).is_none());
                });
            }
        }
        offers
    }
}

#[test]
fn a_crowd_across_four_tiles_gets_what_a_look_at_everybody_else_would_give() {
    let mut rng = Rng::new(1);
    let mut scrum = Scrum::new(3, [[0; 3]; 900]);
    for spread in [8_000, 70_000, 15_000, 14_000] {
        for it in &mut scrum.players {
            it.position_mm = [spread, 1_500, spread].map(|most| rng.between(-most, most));
            let velocity_mm = [(); 3].map(|()| rng.between(-100, 100) as i16);
            it.body = (!rng.one_in(10)).then(|| Body { velocity_mm, data: rng.any() });
            it.visibility = HIDDEN * u64::from(rng.one_in(4));
        }
        let offers = scrum.round();
        for own in scrum.players.iter().filter(|it| it.body.is_some()) {
            let mut others = scrum.players.clone();
            others.retain(|it| it.session != own.session && it.visibility != HIDDEN);
            others.retain(|it| it.body.is_some());
            others.retain(|it| it.distance_squared(own.position_mm) <= 60_000u64.pow(2));
            others.sort_by_key(|it| it.distance_squared(own.position_mm));
            let mut nearest = Vec::from_iter(others.iter().take(MAX_CANDIDATES).map(offered));
            let last = others.get(MAX_CANDIDATES - 1);
            let searched = last.map_or(60_000, |it| it.distance_squared(own.position_mm).isqrt());
            let home =
                scrum.names[home_of(range().tile_of(own.position_mm), &scrum.names).unwrap()];
            assert_eq!(
                offers[&own.session.0],
                (home, Offer::choose(&CONTACT, offered(own), &mut nearest, searched as u32))
            );
        }
    }
}

#[test]
fn no_number_of_hidden_players_keeps_a_guard_out_of_an_offer_or_closes_a_side() {
    let hidden = (0..3_000).map(|it| [1_000 + it % 50, 0, 1_000 + it / 50]);
    let mut scrum = Scrum::new(1, [[1_000, 0, 1_000], [9_000, 0, 1_000]].into_iter().chain(hidden));
    scrum.players[2..].iter_mut().for_each(|it| it.visibility = HIDDEN);
    let (_, offer) = &scrum.round()[&0];
    // The search gives up among them only beyond the reach.
    let open = Fence { sides: [FenceSide::OPEN; 8], furthest_mm: 10_540 };
    assert_eq!((ids(offer), offer.fence), (vec![1], Some(open)));
}

#[test]
fn a_stack_on_one_spot_is_fenced_from_a_guard_and_has_room_to_part() {
    let mut scrum = Scrum::new(1, [[500, 0, 0]].into_iter().chain([[0; 3]; 200]));
    let Fence { sides, furthest_mm } = scrum.round()[&1].1.fence.unwrap();
    assert_eq!((sides[0].clear_mm, sides[4], furthest_mm), (0, FenceSide::OPEN, 328));
}

#[test]
fn a_player_who_stops_being_solid_gets_three_empty_offers_and_then_none() {
    let mut scrum = Scrum::new(1, [[1_000, 0, 0], [13_000, 0, 0]]);
    (0..5).for_each(|_| assert_eq!(ids(&scrum.round()[&0].1), [1]));
    scrum.players[0].body = None;
    let each = [(); 9].map(|()| scrum.round().get(&0).map(|it| (it.1.bodies.len(), it.1.fence)));
    assert_eq!((&each[..3], &each[3..]), (&[Some((0, None)); 3][..], &[None; 6][..]));
}

#[test]
fn a_player_who_is_left_alone_gets_three_empty_offers_and_then_a_fence_now_and_then() {
    let mut scrum = Scrum::new(1, [[1_000, 0, 0], [13_000, 0, 0]]);
    (0..5).for_each(|_| assert_eq!(ids(&scrum.round()[&0].1), [1]));
    scrum.players[1].position_mm[0] = 13_001;
    let clear_mm = |scrum: &mut Scrum| {
        let (_, offer) = scrum.round().remove(&0)?;
        assert!(offer.bodies.is_empty());
        Some(offer.fence.unwrap().sides[0].clear_mm)
    };
    let (clear, each) = (Some(11_501), [(); 9].map(|()| clear_mm(&mut scrum)));
    assert_eq!(each, [clear, clear, clear, None, None, None, None, clear, None]);
    // It need not wait once it has gone far, or when somebody comes within reach.
    scrum.players[0].position_mm[0] = -9_000;
    assert_eq!([(); 2].map(|()| clear_mm(&mut scrum)), [Some(21_501), None]);
    scrum.players[1].position_mm[0] = 3_000;
    assert_eq!(ids(&scrum.round()[&0].1), [1]);
}

#[test]
fn a_new_view_server_waits_a_moment_for_every_shard_but_not_for_ever() {
    for comes_at in [3, 20] {
        let mut scrum = Scrum::new(1, [[0; 3], [900, 0, 0], [1_800, 0, 0]]);
        let first = (0..).find_map(|round| {
            scrum.silent = (round < comes_at).then_some(ShardId(1));
            scrum.round().get(&0).map(|it| (round, ids(&it.1)))
        });
        assert_eq!(first, Some(if comes_at == 3 { (3, vec![1, 2]) } else { (8, vec![2]) }));
    }
}

#[test]
fn a_rider_is_offered_its_mount_through_a_crowd_and_beyond_the_reach_unless_that_is_hidden() {
    let crowd = (0..100).map(|it| [it % 10 * 900, 0, it / 10 * 900]);
    let mut scrum = Scrum::new(1, crowd.chain([[25_000, 0, 0]]));
    let seat = Seat { mount: SessionId(100), offset_mm: [0; 3] };
    Seat::write(Some(seat), &mut scrum.players[0].outfit);
    let has_mount = |scrum: &mut Scrum| {
        let ids = ids(&scrum.round()[&0].1);
        assert!(ids.len() == CONTACT.slots && ids.is_sorted());
        ids.contains(&100)
    };
    assert!(has_mount(&mut scrum));
    scrum.players[100].visibility = HIDDEN;
    assert!(!has_mount(&mut scrum));
}

#[test]
fn a_server_takes_an_offer_only_once_in_time_and_from_the_view_server_of_its_tile() {
    let mut scrum = Scrum::new(2, [[5_000, 0, 5_000], [5_900, 0, 5_000]]);
    let (home, offer) = scrum.round().remove(&0).unwrap();
    let other = *scrum.names.iter().find(|it| **it != home).unwrap();
    let written = |change: fn(&mut Offer)| {
        let (mut offer, mut bytes) = (offer.clone(), Vec::new());
        change(&mut offer);
        surefoot_wire::offer::write(&mut bytes, &offer);
        bytes
    };
    let (sound, mut intake) = (written(|_| {}), scrum.dealer.intake(&scrum.names));
    for (from, bytes, verdict) in [
        (other, sound.clone(), Some(OfferDrop::WrongTile)),
        (Server::new(9).name, sound.clone(), Some(OfferDrop::WrongTile)),
        (home, sound[..sound.len() - 1].into(), Some(OfferDrop::Malformed)),
        (home, written(|it| it.bodies[0] = it.own), Some(OfferDrop::Malformed)),
        (home, written(|it| it.bodies.push(it.bodies[0])), Some(OfferDrop::Malformed)),
        (home, written(|it| it.own.time.0 += 1), Some(OfferDrop::Malformed)),
        (home, written(|it| it.own.time.0 -= 51), Some(OfferDrop::Stale)),
        (home, written(|it| it.own.session.0 = 7), Some(OfferDrop::NotHere)),
        (home, sound.clone(), None),
        (home, sound.clone(), Some(OfferDrop::Stale)),
    ] {
        let (mut drops, mut taken) = (OfferDrops::default(), Vec::new());
        intake.handle_offers(from, &bytes, &mut drops, |shard, it| taken.push((shard, it)));
        assert_eq!(drops, OfferDrops::from_fn(|it| (Some(it) == verdict).into()));
        assert_eq!(taken, Vec::from_iter(verdict.is_none().then(|| (ShardId(0), offer.clone()))));
    }
}
