//! The way of an offer from the feed to a step, and riders in rewinds, with every field open to the fuzzer.

use std::time::Duration;

use arbitrary::Arbitrary;
use hockey::{Hockey, Input};
use surefoot_game::{
    Body, Contact, Game, Knowledge, Offers, Presence, Seat, SessionId, Tick, Time, WorldTime,
};
use surefoot_view::{Dealer, Frame, History, OfferDrops, OfferSettings, Offerer, Question, World};
use surefoot_wire::{Key, ShardId};

use crate::edit::Edit;
use crate::targets::MOVES;
use crate::view_rig::{Server, range};

const PLAYERS: u8 = 40;

#[derive(Arbitrary)]
enum Move {
    Teleport {
        player: u8,
        position_mm: [i64; 3],
    },
    Nudge {
        player: u8,
        by_mm: [i16; 3],
        ticks: i8,
    },
    Embody {
        player: u8,
        body: Option<([i16; 3], [u8; 6])>,
    },
    Mount {
        player: u8,
        seat: Option<(u8, [i16; 3])>,
        heading: u8,
    },
    /// Changes the next frame.
    Feed(Edit),
    /// Changes the next request with offers.
    Return(Edit),
    Rewind {
        player: u8,
        ticks_ago: u8,
        radius_mm: u16,
        limit: u8,
    },
}

impl Move {
    fn change(&self, players: &mut [Presence], history: &History) {
        let nth = |player: u8| usize::from(player % PLAYERS);
        match *self {
            Move::Teleport { player, position_mm } => {
                players[nth(player)].position_mm = position_mm
            }
            Move::Nudge { player, by_mm, ticks } => {
                let Presence { position_mm, tick, .. } = &mut players[nth(player)];
                *position_mm = [0, 1, 2].map(|it| position_mm[it].wrapping_add(by_mm[it].into()));
                tick.0 = tick.0.saturating_add_signed(ticks.into());
            }
            Move::Embody { player, body } => {
                players[nth(player)].body =
                    body.map(|(velocity_mm, data)| Body { velocity_mm, data });
            }
            Move::Mount { player, seat, heading } => {
                let seat = seat.map(|(mount, offset_mm)| Seat {
                    mount: SessionId((mount % 48).into()),
                    offset_mm,
                });
                Seat::write(seat, &mut players[nth(player)].outfit);
                players[nth(player)].appearance[1] = heading;
            }
            Move::Rewind { player, ticks_ago, radius_mm, limit } => {
                let Presence { position_mm: at_mm, tick, .. } = players[nth(player)];
                let time = tick.0 as f64 - f64::from(ticks_ago) / 4.0;
                let question =
                    Question { at_mm, time, radius_mm: radius_mm.into(), limit: limit.into() };
                assert!(history.rewind(&question).players.len() <= question.limit);
            }
            Move::Feed(_) | Move::Return(_) => {}
        }
    }
}

/// Whatever the feed and the return hold, nothing panics. If neither was changed, every offer is taken.
pub fn offers(bytes: &[u8]) {
    let game = Hockey::new(0);
    let (me, riding, slots) = (Server::new(0).name, game.riding(), bytes.len() % 16 + 1);
    let contact = Contact { slots, ..game.contact().expect("it has contact") };
    let mut offerer =
        Offerer::new(OfferSettings { me, range: range(), shards: 1, contact, riding });
    let (mut dealer, mut world) = (Dealer::new(range()), World::default());
    let mut history = History::new(me, range(), 1).with_riding(riding);
    let mut players = Vec::from_iter((0..PLAYERS.into()).map(|id| {
        let session = SessionId(id);
        Presence::of(&game, session, Tick(0), &game.spawn(session))
    }));
    for (next, round) in crate::script::<Move>(bytes, MOVES).zip(1..) {
        next.change(&mut players, &history);
        players.iter_mut().for_each(|it| it.tick = it.tick + 5);
        let now = Time::from(Duration::from_millis(50 * round));
        let read = (
            ShardId(0),
            WorldTime(5 * round),
            players.iter().map(|it| (*it, Key([0; 16]))).collect(),
        );
        let parts = dealer.deal(&[me], vec![read]).remove(0);
        let (mut frame, mut request) =
            (Frame { views: vec![me], parts, ..Frame::default() }.write(), Vec::new());
        if let Move::Feed(edit) = &next {
            edit.apply(&mut frame);
        }
        // A world that has been lied to may keep that for a while.
        let mut deceived = World::default();
        let world = if matches!(next, Move::Feed(_)) { &mut deceived } else { &mut world };
        let Ok(frame) = Frame::read(&frame) else { continue };
        history.handle_frames(now, [&frame]);
        world.handle_frame(now, frame);
        offerer.offer_to_all(
            &world.snapshot(now),
            |_, _| true,
            |_, offer| {
                assert!(offer.bodies.len() <= slots);
                surefoot_wire::offer::write(&mut request, &offer);
            },
        );
        if let Move::Return(edit) = &next {
            edit.apply(&mut request);
        }
        let mut drops = OfferDrops::default();
        dealer.intake(&[me]).handle_offers(me, &request, &mut drops, |_, offer| {
            let (mut state, mut held) = (game.spawn(offer.own.session), Offers::NONE);
            held.insert(held.date(offer, WorldTime(1)));
            let mut input = Input { buttons: round as u8, ..Input::push(0, 255) };
            held.name_newest(&game, &state, &mut input);
            held.step(&game, &mut state, &input, Knowledge::Full);
        });
        assert!(matches!(next, Move::Feed(_) | Move::Return(_)) || drops == OfferDrops::default());
    }
}
