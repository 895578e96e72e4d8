//! A feed, view servers and one real watcher in memory, with a clock that is moved by hand.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use surefoot_client::{NeighbourEvent, Neighbours, View, ViewInterval, ViewPass, Watcher};
use surefoot_game::{Presence, SessionId, TICK, Tick, Time, WorldTime};
use surefoot_view::{
    FigureList, FigureNews, Figures, Frame, Kind, Revision, Settings, Snapshot, Sources,
    ViewServer, Watchers, World, divide,
};
use surefoot_wire::view::Range;
use surefoot_wire::{Key, ShardId};

pub const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1);
/// A player with this visibility is hidden from everybody.
pub const HIDDEN: u64 = 1;
/// Players who share this visibility, or a higher one, have priority for each other.
pub const PARTY: u64 = 2;

pub struct Server {
    pub name: ViewServer,
    pub world: World,
    pub snapshot: Snapshot,
    pub figures: Figures,
    pub figure_snapshot: Snapshot,
    pub watchers: Watchers,
}

pub struct Rig {
    pub now: Time,
    /// The first is the watcher's own. Each one's place here is its ID.
    pub players: Vec<(Presence, Key)>,
    pub servers: Vec<Server>,
    pub watcher: Watcher,
    pub pass: ViewPass,
    pub neighbours: Neighbours,
    pub sources: Sources,
    pub figures: Neighbours,
    pub views: Vec<(Time, View)>,
    pub events: Vec<NeighbourEvent>,
    /// The watcher's last packet.
    pub sent: Vec<u8>,
    /// What is on its way to the watcher, and from where.
    pub down: Vec<(SocketAddr, Vec<u8>)>,
}

pub fn range() -> Range {
    Range::new(200_000)
}

fn rank(_: Kind, viewer: &Presence, other: &Presence) -> Option<u8> {
    let is_mate = other.visibility >= PARTY && other.visibility == viewer.visibility;
    (other.visibility != HIDDEN).then_some(is_mate.into())
}

pub fn list(
    source: &str,
    time: u64,
    figures: impl IntoIterator<Item = (u64, [i64; 3])>,
) -> FigureList {
    let figure = |(id, position_mm): (u64, _)| {
        let (session, appearance) = (SessionId(id), id.to_be_bytes());
        Presence { session, tick: Tick(time), position_mm, appearance, ..Presence::default() }
    };
    FigureList {
        source: source.into(),
        time: WorldTime(time),
        figures: figures.into_iter().map(figure).collect(),
    }
}

impl Rig {
    /// The watcher knows only of the first server.
    pub fn new(servers: u16, positions_mm: impl IntoIterator<Item = [i64; 3]>) -> Rig {
        let player = |(position_mm, id): ([i64; 3], u64)| {
            let (session, tick, appearance) = (SessionId(id), Tick(0), id.to_le_bytes());
            let key = Key(u128::from(id).to_le_bytes());
            (Presence { session, tick, position_mm, appearance, ..Presence::default() }, key)
        };
        let players: Vec<_> = positions_mm.into_iter().zip(0..).map(player).collect();
        let servers: Vec<_> = (0..servers).map(Server::new).collect();
        let (me, key) = players[0];
        Rig {
            now: Time(0),
            pass: ViewPass {
                session: me.session,
                key,
                tile: range().tile_of(me.position_mm),
                server: None,
            },
            watcher: Watcher::new(vec![servers[0].name.players], [1; 32]).with_figures(),
            players,
            servers,
            neighbours: Neighbours::default(),
            sources: Sources::new(range(), 9),
            figures: Neighbours::default(),
            views: Vec::new(),
            events: Vec::new(),
            sent: Vec::new(),
            down: Vec::new(),
        }
    }

    pub fn set_view_rate(&mut self, hz: u32) {
        self.watcher.set_interval(ViewInterval::of_rate(hz));
        self.neighbours.set_interval(ViewInterval::of_rate(hz));
    }

    /// Streams a list of figures, each with its ID and its position.
    pub fn stream(&mut self, source: &str, figures: impl IntoIterator<Item = (u64, [i64; 3])>) {
        let list = list(source, self.now.millis() / 10, figures);
        self.sources.put(self.now, list.time, list).unwrap();
    }

    /// Lets so many ticks pass. `change` may move the players before each.
    pub fn run(&mut self, ticks: u32, mut change: impl FnMut(&mut Rig)) {
        for _ in 0..ticks {
            self.now += TICK;
            self.players.iter_mut().for_each(|(it, _)| it.tick = it.tick + 1);
            change(self);
            if self.now.millis().is_multiple_of(50) {
                self.feed();
            }
            self.exchange();
        }
    }

    /// What each server would be sent now.
    pub fn frames(&self) -> Vec<Vec<u8>> {
        let views: Vec<_> = self.servers.iter().map(|it| it.name).collect();
        let parts = divide(range(), &views, &[(ShardId(0), <_>::default(), self.players.clone())]);
        let figures = self.sources.revision();
        let frame =
            |parts| Frame { servers: Vec::new(), views: views.clone(), parts, figures }.write();
        parts.into_iter().map(frame).collect()
    }

    fn feed(&mut self) {
        self.sources.advance(self.now, &Vec::from_iter(self.servers.iter().map(|it| it.name)));
        for (frame, server) in self.frames().iter().zip(&mut self.servers) {
            server.world.handle_frame(self.now, Frame::read(frame).unwrap());
            server.snapshot = server.world.snapshot(self.now);
            let news = self.sources.news(self.now, server.name, Revision::default()).unwrap();
            server.figures.handle_news(self.now, FigureNews::read(&news).unwrap());
            server.figure_snapshot = server.figures.snapshot(self.now);
        }
    }

    /// One tick of the watcher and the view servers, without the feed.
    pub fn exchange(&mut self) {
        let now = self.now;
        for (from, mut packet) in self.down.drain(..) {
            if let Ok(Some(view)) = self.watcher.handle_datagram(now, from, &mut packet) {
                self.neighbours.handle_view(now, &view, |event| self.events.push(event));
                self.views.push((now, view));
            }
            self.watcher.take_figures().inspect(|it| self.figures.handle_view(now, it, drop));
        }
        self.neighbours.advance(now, |event| self.events.push(event));
        self.figures.advance(now, drop);
        let mut packet = Vec::new();
        let to = self.watcher.poll_transmit(now, &self.pass, &mut packet);
        for Server { name, snapshot, figure_snapshot, watchers, .. } in &mut self.servers {
            if to == Some(name.players) {
                self.sent = packet.clone();
                let answer = watchers.handle_datagram(now, snapshot, CLIENT, &mut packet);
                self.down.extend(answer.map(|bytes| (name.players, bytes.to_vec())));
            }

            watchers.advance(now, (snapshot, figure_snapshot), rank, |to, bytes| {
                self.down.extend((to == CLIENT).then(|| (name.players, bytes.to_vec())));
            });
        }
    }
}

impl Server {
    pub fn new(number: u16) -> Server {
        Server::with(number, |_| {})
    }

    pub fn with(number: u16, change: impl FnOnce(&mut Settings)) -> Server {
        let address = SocketAddr::from(([192, 0, 2, 2], number));
        let mut settings = Settings {
            address,
            range: range(),
            nearest: 32,
            nearest_figures: 16,
            bytes_per_s: 9_000,
            interval: Duration::from_millis(100),
        };
        change(&mut settings);
        Server {
            name: ViewServer { players: address, players_ipv6: None, admin: address },
            world: World::default(),
            snapshot: Snapshot::default(),
            figures: Figures::default(),
            figure_snapshot: Snapshot::default(),
            watchers: Watchers::new(settings, [number as u8; 32]),
        }
    }
}
