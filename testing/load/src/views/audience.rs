//! The watchers of some of a run's players.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use surefoot_client::Watcher;
use surefoot_game::fixed::Rng;
use surefoot_game::{Game, SessionId, Time, prefetch};
use surefoot_wire::Key;
use surefoot_wire::view::session_of;

use super::figures::FigureJudge;
use super::judge::{Judge, Received, ViewTally};
use super::ledger::{Ledger, Page};
use super::screen::Screen;
use crate::link::{Link, Way};
use crate::scenario::Network;
use crate::{NEVER, Scenario};

/// Each watcher gets a turn this often, as it would at each of a game's frames.
const FRAME: Duration = Duration::from_micros(16_667);
/// By then a player has nearly always heard of its own state.
const JUDGE_AFTER: Duration = Duration::from_millis(100);
/// Longer than a failover.
const JUDGE_WITHIN: Duration = Duration::from_secs(3);
/// A player who has had no state for this long is not playing, and is owed no view.
const PLAYING_WITHIN: Duration = Duration::from_millis(250);
/// Two views that come closer together, give or take a frame, share a tenth of a second.
const HALF_A_TENTH: Duration = Duration::from_millis(75);
/// Datagrams wait in the caller's socket meanwhile, and that wait counts as staleness.
const TURNS_PER_ADVANCE: usize = 512;

/// One of several equal shares of the players. They may all use one socket. Every `now` is the
/// time since the start of the run.
pub struct Audience<G> {
    ledger: Arc<Ledger>,
    /// It takes every `parts`th page of the ledger, from `part` on.
    part: (usize, usize),
    pages_seen: usize,
    servers: Vec<SocketAddr>,
    ends_at: Time,
    /// What views cross, unless that is perfect.
    network: Option<Network>,
    seats: HashMap<SessionId, Seat>,
    turns: VecDeque<(Time, SessionId)>,
    /// Each with when it is next to be tried.
    unjudged: VecDeque<(Time, Received)>,
    judge: Judge<G>,
    rng: Rng,
    packet: Vec<u8>,
}

struct Seat {
    page: Arc<Page>,
    watcher: Watcher,
    /// The present connection's key, and its last view or else its first state.
    served: Option<(Key, Time)>,
    figures_at: Option<Time>,
    framed_at: Time,
    /// It is read at each frame, as a game reads its socket.
    link: Option<Link>,
    screen: Option<Box<Screen>>,
    /// If its next view is to be ranked: when the last one came, and who was sent in it.
    last_sent: Option<(Time, Vec<SessionId>)>,
}

impl<G: Game> Audience<G> {
    /// The watchers knock at `servers`. `part` counts from 0.
    pub fn new(
        game: Arc<G>,
        scenario: &Scenario,
        ledger: Arc<Ledger>,
        servers: Vec<SocketAddr>,
        (part, parts): (usize, usize),
    ) -> Self {
        let (pages, measure_from) = (HashMap::default(), scenario.measure_from().into());
        let figures = ledger.herd.clone().map(|herd| FigureJudge {
            herd,
            measure_from,
            ranked_at: Time(0),
            tally: <_>::default(),
        });
        Audience {
            ledger,
            part: (part, parts),
            pages_seen: 0,
            servers,
            ends_at: scenario.duration().into(),
            network: scenario.views.network.as_ref().map(|it| scenario.networks[it].clone()),
            seats: HashMap::default(),
            turns: VecDeque::new(),
            unjudged: VecDeque::new(),
            judge: Judge {
                game,
                pages,
                recent: HashMap::default(),
                measure_from,
                tally: <_>::default(),
                figures,
                ranking: <_>::default(),
                truths: Vec::new(),
            },
            rng: Rng::new(scenario.seed ^ part as u64),
            packet: Vec::new(),
        }
    }

    /// Takes in a datagram from a view server.
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, packet: &mut [u8]) {
        let seat = session_of(packet).ok().and_then(|session| self.seats.get_mut(&session));
        let Some(seat) = seat.filter(|_| now < self.ends_at) else { return };
        if now >= self.judge.measure_from {
            self.judge.tally.timed.datagrams += 1;
            self.judge.tally.timed.bytes += packet.len() as u64;
        }
        if let Some((screen, (key, _))) = seat.screen.as_mut().zip(seat.served) {
            screen.note_sent(now, &key, packet, &mut self.judge);
        }
        if !seat.page.mtu.carries(from, packet) {
            self.judge.tally.too_large += 1;
        } else if let Some(link) = &mut seat.link {
            if link.enter(now, Way::Down, from, packet) == NEVER {
                seat.screen.iter_mut().for_each(|it| it.note_loss(now));
            }
        } else {
            let taken = seat.take(now, from, packet, &mut self.judge);
            self.unjudged.extend(taken.map(|it| (now + JUDGE_AFTER, it)));
        }
    }

    /// Does some of what is due, and returns whether more is.
    pub fn advance(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &[u8])) -> bool {
        self.seat_newcomers(now);
        for _ in 0..TURNS_PER_ADVANCE {
            let turn = self.turns.pop_front_if(|(due, _)| *due <= now && now < self.ends_at);
            let is_idle = turn.is_none();
            if let Some((_, session)) = turn {
                let later = |nth| self.turns.get(nth).and_then(|(_, it)| self.seats.get(it));
                later(0).inspect(|it| prefetch(&*it.page));
                later(1).inspect(|it| prefetch(*it));
                self.take_turn(now, session, &mut send);
                self.turns.push_back((now + FRAME, session));
            }
            match self.unjudged.pop_front_if(|(due, _)| *due <= now) {
                Some((_, it)) if !self.judge.judge(&it, now - it.at < JUDGE_WITHIN) => {
                    self.unjudged.push_back((now + JUDGE_AFTER, it));
                }
                None if is_idle => return false,
                _ => {}
            }
        }
        true
    }

    /// Judges what is left, and returns the count.
    pub fn finish(mut self) -> ViewTally {
        self.unjudged.iter().for_each(|(_, received)| _ = self.judge.judge(received, false));
        ViewTally { figures: self.judge.figures.map(|it| it.tally), ..self.judge.tally }
    }

    fn seat_newcomers(&mut self, now: Time) {
        let (part, parts) = self.part;
        for page in self.ledger.pages_from(self.pages_seen) {
            self.judge.pages.insert(page.session, page.clone());
            if self.pages_seen % parts == part {
                let session = page.session;
                let watcher = Watcher::new(self.servers.clone(), self.rng.any()).with_figures();
                let link = self.network.as_ref().map(|it| Link::new(it, &mut self.rng));
                let (screen, framed_at) = (page.watching.draws.then(Box::default), now);
                let (served, figures_at, last_sent) = (None, None, None);
                let seat =
                    Seat { page, watcher, served, figures_at, framed_at, link, screen, last_sent };
                self.seats.insert(session, seat);
                self.turns.push_back((now + FRAME, session));
            }
            self.pages_seen += 1;
        }
    }

    fn take_turn(
        &mut self,
        now: Time,
        session: SessionId,
        send: &mut impl FnMut(SocketAddr, &[u8]),
    ) {
        let seat = self.seats.get_mut(&session).expect("each turn has a seat");
        while let Some(mut parcel) = seat.link.as_mut().and_then(|it| it.pop(now)) {
            match parcel.way {
                Way::Up => send(parcel.endpoint, &parcel.bytes),
                Way::Down => {
                    let taken = seat.take(now, parcel.endpoint, &mut parcel.bytes, &mut self.judge);
                    self.unjudged.extend(taken.map(|it| (now + JUDGE_AFTER, it)));
                }
            }
            seat.link.as_mut().expect("the parcel came out of it").recycle(parcel);
        }
        let frame = now - std::mem::replace(&mut seat.framed_at, now);
        let (pass, confirmed, viewer) = {
            let trail = seat.page.trail.lock();
            (trail.pass, trail.confirmed, seat.screen.as_ref().and_then(|_| trail.newest()))
        };
        if let Some((screen, viewer)) = seat.screen.as_mut().zip(viewer) {
            screen.draw(now, &seat.page, &viewer, &mut self.judge);
        }
        let (Some((pass, _)), Some((_, confirmed_at))) = (pass, confirmed) else { return };
        let same_connection = seat.served.filter(|(key, _)| *key == pass.key);
        seat.figures_at = same_connection.and(seat.figures_at);
        let (_, served_at) = *seat.served.insert(same_connection.unwrap_or((pass.key, now)));
        if now - confirmed_at < PLAYING_WITHIN && now >= self.judge.measure_from {
            let players = &mut self.judge.tally.players;
            players.pause_max = players.pause_max.max(now - served_at);
            if let Some((figures, at)) = self.judge.figures.as_mut().zip(seat.figures_at) {
                figures.tally.pause_max = figures.tally.pause_max.max(now - at);
            }
        }
        if now - confirmed_at >= JUDGE_WITHIN {
            return;
        }
        self.packet.clear();
        let to = seat.watcher.poll_transmit(now, &pass, &mut self.packet);
        if now >= self.judge.measure_from {
            self.judge.tally.timed.watched += frame;
            self.judge.tally.timed.bytes_up += self.packet.len() as u64;
        }
        match (to, &mut seat.link) {
            (None, _) => {}
            (Some(to), _) if !seat.page.mtu.carries(to, &self.packet) => {
                self.judge.tally.too_large += 1
            }
            (Some(to), Some(link)) => _ = link.enter(now, Way::Up, to, &self.packet),
            (Some(to), None) => send(to, &self.packet),
        }
    }
}

impl Seat {
    /// Gives a datagram to the watcher, and returns what there is to judge.
    fn take<G>(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &mut [u8],
        judge: &mut Judge<G>,
    ) -> Option<Received> {
        let by = self.page.session;
        let Ok(Some(view)) = self.watcher.handle_datagram(now, from, packet) else {
            let view = self.watcher.take_figures().filter(|it| it.sessions().next().is_some())?;
            self.figures_at = Some(now);
            return Some(Received { by, at: now, view, is_of_figures: true, just_sent: None });
        };
        self.served.iter_mut().for_each(|(_, at)| *at = now);
        self.screen.iter_mut().for_each(|it| it.handle_view(now, &view));
        let just_sent = self.last_sent.take();
        let just_sent =
            just_sent.map(|(at, sent)| if now - at < HALF_A_TENTH { sent } else { Vec::new() });
        if judge.picks_for_ranking(now) {
            self.last_sent = Some((now, view.neighbours.iter().map(|it| it.session).collect()));
        }
        let Judge { tally, measure_from, .. } = judge;
        tally.views += 1;
        tally.bytes += packet.len() as u64;
        if now >= *measure_from {
            tally.timed.views += 1;
            tally.timed.sightings += view.neighbours.len() as u64;
            tally.timed.in_view += (view.neighbours.len() + view.unsighted.len()) as u64;
        }
        Some(Received { by, at: now, view, is_of_figures: false, just_sent })
    }
}
