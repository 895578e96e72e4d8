//! Which server answers a player, and what it has done for it. That is booked once a second, which
//! is cheaper than at each state.

use std::net::SocketAddr;

use surefoot_game::{Playtest, SessionId};
use surefoot_node::map::ServerId;

use crate::stage::Stage;
use crate::tally::{Longest, Merge, Tally, Timely, grown_to};

/// The counts are those of a [`Server`](crate::tally::Server) that have yet to be booked.
#[derive(Clone, Default)]
pub(crate) struct Served {
    pub server: Option<ServerId>,
    pub applied: u32,
    pub sent_late: u32,
    pub timely: Timely,
    pub pause_max: Longest,
}

impl Served {
    /// Books what the server has done in `second`.
    pub fn book(&mut self, second: usize, tally: &mut Tally) {
        let Some(server) = self.server else { return };
        let counts = std::mem::replace(self, Served { server: self.server, ..Served::default() });
        let row = tally.servers.entry(server.0).or_default();
        *grown_to(&mut row.applied, second) += u64::from(counts.applied);
        row.sent_late += u64::from(counts.sent_late);
        row.timely.merge(&counts.timely);
        grown_to(&mut row.timely_by_second, second).merge(&counts.timely);
        row.pause_max.merge(&counts.pause_max);
    }

    /// A state has come `from` an endpoint in `second`, and the one before in `last_second`. Notes which
    /// server answers, and counts the session there once a second.
    pub fn locate<G: Playtest>(
        &mut self,
        (last_second, second): (Option<usize>, usize),
        from: SocketAddr,
        session: SessionId,
        stage: &mut Stage<G>,
    ) {
        let (fleet, tally) = (&stage.fleet, &mut stage.books.tally);
        self.book(last_second.unwrap_or(second), tally);
        self.server = fleet.server_at(from).or_else(|| fleet.owner_of(session));
        if last_second != Some(second) {
            grown_to(&mut tally.seconds, second).sessions += 1;
            if let Some(server) = self.server {
                *grown_to(&mut tally.servers.entry(server.0).or_default().sessions, second) += 1;
            }
        }
    }
}
