//! The real logic of servers and view servers, called as their threads call it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Presence, Time, WorldTime};
use surefoot_view::{
    BadList, FigureList, FigureNews, Figures, Frame, Revision, Settings, Snapshot, Sources,
    ViewServer, Watchers, World, divide,
};
use surefoot_wire::{Key, ShardId};

use super::{CLOCK_ERROR_TICKS, date_at, may_see, range};
use crate::rng::Rng;

/// A view server that has not asked for a frame for this long loses its tiles.
const DEAD_AFTER: Duration = Duration::from_millis(600);

pub struct Machine<P> {
    pub process: P,
    /// When its present process starts, or started.
    pub dead_until: Time,
    pub frozen_until: Time,
}

pub struct Server {
    pub sources: Sources,
    asked_at: BTreeMap<usize, Time>,
    /// Its clock is right if this is [`CLOCK_ERROR_TICKS`].
    clock_ticks: u64,
}

pub struct View {
    pub name: ViewServer,
    world: World,
    figures: Figures,
    snapshots: (Snapshot, Snapshot),
    heard: BTreeMap<usize, Revision>,
    watchers: Watchers,
}

pub fn address_of(index: usize) -> SocketAddr {
    ([192, 0, 2, 1], index as u16).into()
}

pub fn index_of(address: SocketAddr) -> usize {
    address.port().into()
}

fn name_of(index: usize) -> ViewServer {
    ViewServer { players: address_of(index), players_ipv6: None, admin: address_of(index) }
}

impl<P> Machine<P> {
    pub fn new(process: P) -> Self {
        Machine { process, dead_until: Time(0), frozen_until: Time(0) }
    }

    pub fn restart(&mut self, at: Time, process: P) {
        *self = Machine { dead_until: at, ..Machine::new(process) };
    }

    pub fn troubles(&self) -> (Time, Time) {
        (self.dead_until, self.frozen_until)
    }

    pub fn runs(&self, now: Time) -> bool {
        self.dead_until.max(self.frozen_until) <= now
    }
}

impl Server {
    pub fn new(rng: &mut Rng) -> Server {
        Server {
            sources: Sources::new(range(), rng.number()),
            asked_at: BTreeMap::new(),
            clock_ticks: rng.within(0..=2 * CLOCK_ERROR_TICKS),
        }
    }

    pub fn put(&mut self, now: Time, list: FigureList) -> Result<(), BadList> {
        let date = WorldTime(date_at(now).0 + self.clock_ticks - CLOCK_ERROR_TICKS);
        self.sources.put(now, date, list)
    }

    /// A frame for each of the view servers that ask.
    pub fn round(
        &mut self,
        now: Time,
        askers: &[usize],
        players: &[(Presence, Key)],
    ) -> Vec<(usize, Frame)> {
        self.asked_at.extend(askers.iter().map(|view| (*view, now)));
        self.asked_at.retain(|_, at| now - *at < DEAD_AFTER);
        let views = Vec::from_iter(self.asked_at.keys().copied().map(name_of));
        self.sources.advance(now, &views);
        let parts = divide(range(), &views, &[(ShardId(0), date_at(now), players.into())]);
        let figures = self.sources.revision();
        let frame = |parts| Frame { servers: Vec::new(), views: views.clone(), parts, figures };
        let frames = self.asked_at.keys().copied().zip(parts.into_iter().map(frame));
        frames.filter(|(view, _)| askers.contains(view)).collect()
    }
}

impl View {
    pub fn new(index: usize, rng: &mut Rng) -> View {
        let (address, interval) = (address_of(index), Duration::from_millis(100));
        let (range, bytes_per_s) = (range(), 9_000);
        let settings =
            Settings { address, range, nearest: 32, nearest_figures: 32, bytes_per_s, interval };
        View {
            name: name_of(index),
            world: World::default(),
            figures: Figures::default(),
            snapshots: Default::default(),
            heard: BTreeMap::new(),
            watchers: Watchers::new(settings, rng.bytes()),
        }
    }

    /// Returns how far it has heard that server's news of figures, if it must ask for more.
    pub fn handle_frame(
        &mut self,
        now: Time,
        server: usize,
        asked_at: Time,
        frame: Frame,
    ) -> Option<Revision> {
        let (heard, announced) =
            (self.heard.get(&server).copied().unwrap_or_default(), frame.figures);
        self.world.handle_frame(asked_at, frame);
        self.snapshots.0 = self.world.snapshot(now);
        announced.is_news_since(heard).then_some(heard)
    }

    pub fn handle_news(&mut self, now: Time, server: usize, asked_at: Time, news: FigureNews) {
        self.heard.insert(server, news.revision);
        self.figures.handle_news(asked_at, news);
        self.snapshots.1 = self.figures.snapshot(now);
    }

    pub fn handle_watch(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &mut [u8],
    ) -> Option<Vec<u8>> {
        self.watchers.handle_datagram(now, &self.snapshots.0, from, packet).map(Vec::from)
    }

    /// Returns its datagrams, each with its watcher. After a freeze, these are made before the figures
    /// are indexed again, as may happen with real threads.
    pub fn advance(&mut self, now: Time) -> Vec<(usize, Vec<u8>)> {
        let ((players, figures), mut sent) = (&self.snapshots, Vec::new());
        let send = |to, packet: &[u8]| sent.push((index_of(to), packet.into()));
        self.watchers.advance(
            now,
            (players, figures),
            |_, viewer, it| may_see(viewer, it).then_some(0),
            send,
        );
        if self.figures.next_deadline().is_some_and(|due| due <= now) {
            self.snapshots.1 = self.figures.snapshot(now);
        }
        sent
    }
}
