//! The view servers that one server is feeding, and the figures that it has for them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{SessionId, Time};
use surefoot_node::players_port::MISSED_FOR;
use surefoot_view::{Dealer, Revision, Sources, ViewServer};
use surefoot_wire::view::Range;
use tokio::time::Instant;

use super::offers::OfferRouter;

/// A view server that has not asked for a frame for this long loses its tiles to the others.
const DEAD_AFTER: Duration = Duration::from_millis(600);

/// Each one's frame lists all the others, so a round costs the square of their number.
const MOST: usize = 512;

/// A player stays out of every frame for this long after a view server has last named it. That server
/// may have to build its world again before it asks anew.
const BARRED_FOR: Duration = Duration::from_secs(60);
const MOST_BARRED: usize = 4_096;

pub struct ViewServers {
    asked_at: parking_lot::Mutex<BTreeMap<ViewServer, Instant>>,
    /// The same by address, and kept for longer.
    heard_at: parking_lot::Mutex<BTreeMap<SocketAddr, Instant>>,
    barred_at: parking_lot::Mutex<BTreeMap<SessionId, Instant>>,
    /// The last round's frames that are yet to be taken, each with when it was made. Whoever holds
    /// the lock may make the next round.
    pub frames: tokio::sync::Mutex<BTreeMap<ViewServer, (Instant, Vec<u8>)>>,
    pub dealer: parking_lot::Mutex<Dealer>,
    pub offers: parking_lot::Mutex<OfferRouter>,
    pub figures: parking_lot::Mutex<Sources>,
    /// Held while the coordinator is asked on a view server's behalf.
    pub confirming: parking_lot::Mutex<()>,
    started_at: Instant,
}

impl ViewServers {
    pub fn new(view_range_mm: u32) -> ViewServers {
        ViewServers {
            asked_at: Default::default(),
            heard_at: Default::default(),
            barred_at: Default::default(),
            frames: Default::default(),
            dealer: Dealer::new(Range::new(view_range_mm)).into(),
            figures: Sources::new(
                Range::new(view_range_mm),
                u64::from_le_bytes(surefoot_api::protocol::random()),
            )
            .into(),
            offers: Default::default(),
            confirming: Default::default(),
            started_at: Instant::now(),
        }
    }

    /// The clock that `figures` goes by.
    pub fn now(&self) -> Time {
        self.started_at.elapsed().into()
    }

    /// Returns what a round of frames to `views` must say of figures.
    pub fn divide_figures(&self, views: &[ViewServer]) -> Revision {
        let mut figures = self.figures.lock();
        figures.advance(self.now(), views);
        figures.revision()
    }

    /// Returns whether there is room for it.
    pub fn note_request(&self, from: ViewServer) -> bool {
        let mut asked_at = self.asked_at.lock();
        if !asked_at.contains_key(&from) {
            asked_at.retain(|_, at| at.elapsed() < DEAD_AFTER);
            if asked_at.len() >= MOST {
                return false;
            }
        }
        asked_at.insert(from, Instant::now());
        let mut heard_at = self.heard_at.lock();
        if heard_at.insert(from.players, Instant::now()).is_none() && heard_at.len() > 2 * MOST {
            heard_at.retain(|_, at| at.elapsed() < DEAD_AFTER);
        }
        true
    }

    /// For how long each view server has asked for no frame, by the address at which players reach it.
    pub fn silences(&self) -> Vec<(SocketAddr, Duration)> {
        let mut heard_at = self.heard_at.lock();
        heard_at.retain(|_, at| at.elapsed() < MISSED_FOR);
        heard_at.iter().map(|(address, at)| (*address, at.elapsed())).collect()
    }

    /// Notes players who would end each view server that was told of them.
    pub fn bar(&self, players: impl Iterator<Item = SessionId>) {
        let mut barred_at = self.barred_at.lock();
        for player in players {
            if barred_at.len() < MOST_BARRED || barred_at.contains_key(&player) {
                barred_at.insert(player, Instant::now());
            }
        }
    }

    pub fn barred(&self) -> BTreeSet<SessionId> {
        let mut barred_at = self.barred_at.lock();
        barred_at.retain(|_, at| at.elapsed() < BARRED_FOR);
        barred_at.keys().copied().collect()
    }

    pub fn live(&self) -> Vec<ViewServer> {
        let mut asked_at = self.asked_at.lock();
        asked_at.retain(|_, at| at.elapsed() < DEAD_AFTER);
        asked_at.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_view_servers_are_fed_and_those_that_are_keep_their_places() {
        let servers = ViewServers::new(1_000);
        let named = |port| {
            let address = ([10, 0, 0, 1], port).into();
            ViewServer { players: address, players_ipv6: None, admin: address }
        };
        (0..2 * MOST as u16).for_each(|port| _ = servers.note_request(named(port)));
        assert!(servers.live().len() <= MOST);
        assert!(servers.note_request(named(0)));
    }
}
