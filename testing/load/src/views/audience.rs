//! The watchers of some of a run's players.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use surefoot_client::Watcher;
use surefoot_game::fixed::Rng;
use surefoot_game::{Game, SessionId, Time};
use surefoot_wire::Key;
use surefoot_wire::view::session_of;

use super::figures::FigureJudge;
use super::judge::{Judge, Received, ViewTally};
use super::ledger::{Ledger, Page};
use crate::Scenario;

/// Each watcher gets a turn this often, as it would at each of a game's frames.
const FRAME: Duration = Duration::from_millis(20);
/// By then a player has nearly always heard of its own state.
const JUDGE_AFTER: Duration = Duration::from_millis(100);
/// Longer than a failover.
const JUDGE_WITHIN: Duration = Duration::from_secs(3);
/// A player who has had no state for this long is not playing, and is owed no view.
const PLAYING_WITHIN: Duration = Duration::from_millis(250);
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
            seats: HashMap::default(),
            turns: VecDeque::new(),
            unjudged: VecDeque::new(),
            judge: Judge {
                game,
                pages,
                measure_from,
                ranked_at: Time(0),
                tally: <_>::default(),
                figures,
            },
            rng: Rng::new(scenario.seed ^ part as u64),
            packet: Vec::new(),
        }
    }

    /// Takes in a datagram from a view server.
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, packet: &mut [u8]) {
        let seat = session_of(packet).ok().and_then(|session| self.seats.get_mut(&session));
        let Some(seat) = seat.filter(|_| now < self.ends_at) else { return };
        let received = |view, is_of_figures| {
            (now + JUDGE_AFTER, Received { by: seat.page.session, at: now, view, is_of_figures })
        };
        if !seat.page.mtu.carries(from, packet) {
            self.judge.tally.too_large += 1;
        } else if let Ok(Some(view)) = seat.watcher.handle_datagram(now, from, packet) {
            seat.served.iter_mut().for_each(|(_, at)| *at = now);
            self.judge.tally.views += 1;
            self.judge.tally.bytes += packet.len() as u64;
            self.unjudged.push_back(received(view, false));
        } else if let Some(figures) =
            seat.watcher.take_figures().filter(|it| it.sessions().next().is_some())
        {
            seat.figures_at = Some(now);
            self.unjudged.push_back(received(figures, true));
        }
    }

    /// Does some of what is due, and returns whether more is.
    pub fn advance(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &[u8])) -> bool {
        self.seat_newcomers(now);
        for _ in 0..TURNS_PER_ADVANCE {
            let turn = self.turns.pop_front_if(|(due, _)| *due <= now && now < self.ends_at);
            let is_idle = turn.is_none();
            if let Some((_, session)) = turn {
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
                self.seats.insert(session, Seat { page, watcher, served: None, figures_at: None });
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
        let (pass, confirmed) = {
            let trail = seat.page.trail.lock();
            (trail.pass, trail.confirmed)
        };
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
        self.packet.clear();
        if now - confirmed_at < JUDGE_WITHIN
            && let Some(to) = seat.watcher.poll_transmit(now, &pass, &mut self.packet)
        {
            match seat.page.mtu.carries(to, &self.packet) {
                true => send(to, &self.packet),
                false => self.judge.tally.too_large += 1,
            }
        }
    }
}
