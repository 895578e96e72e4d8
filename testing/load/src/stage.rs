//! What all of a crowd's players share.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use surefoot_check::Audit;
use surefoot_game::{Loaded, Playtest, SessionId, Time};
use surefoot_node::admin::Request;
use surefoot_node::map::ServerId;

use crate::fleet::Fleet;
use crate::ids::IdPicker;
use crate::stranger::Wiretap;
use crate::tracer::Tracer;
use crate::views::Ledger;
use crate::{DeviceAddress, OfflinePlayers, Scenario, Tally};

/// How long after a fault its victims are not healthy.
pub(crate) const RECOVERY: Duration = Duration::from_secs(3);

/// Where datagrams leave the crowd.
pub(crate) type Socket<'a> = dyn FnMut(DeviceAddress, SocketAddr, &[u8]) + 'a;

pub(crate) struct Stage<G: Playtest> {
    pub game: Loaded<G>,
    pub scenario: Arc<Scenario>,
    /// By population.
    pub ids: Vec<IdPicker>,
    /// The size of each population, over all parts.
    pub sizes: Vec<u32>,
    pub sessions_may_exist: bool,
    /// Whether any quarantined player is released, and not only a poisoner.
    pub releases_everyone: bool,
    /// The players that the world held before the run.
    pub offline: OfflinePlayers,
    /// Whether players are read through the admin API too.
    pub reads_through_api: bool,
    /// Reads that are still to be asked or answered.
    pub reads_awaited: usize,
    /// How many times further apart than usual this part's reads during play are spaced.
    pub read_slowdown: u32,
    /// The virtual users below this number may read their sessions back. It rises as each finishes.
    pub read_back_below: usize,
    pub fleet: Fleet,
    pub audit: Audit<G>,
    pub books: Books,
    /// Where saved states are noted, if the run has views to check.
    pub ledger: Option<Arc<Ledger>>,
    pub wiretap: Wiretap,
    /// Requests for the admin API, each with its virtual user and the time from which it may go.
    pub admin_calls: VecDeque<AdminCall>,
    /// Whether a fault has struck after which sessions need not come back.
    pub may_stay_stalled: bool,
    /// Scratch space for one datagram.
    pub packet: Vec<u8>,
}

/// The tally, and what is needed to put each count in its place.
pub(crate) struct Books {
    pub tally: Tally,
    pub measure_from: Time,
    /// In order of time.
    pub strikes: Vec<Strike>,
    /// In order of time. None overlaps another.
    pub store_outages: Vec<StoreOutage>,
    pub tracer: Tracer,
}

impl Books {
    pub fn new(scenario: &Scenario) -> Books {
        let (strikes, store_outages, tracer) = Default::default();
        let (tally, measure_from) = (Tally::new(scenario), scenario.measure_from().into());
        Books { tally, measure_from, strikes, store_outages, tracer }
    }

    /// The throttles that something lasting from `from` to `to` is put down to.
    #[inline]
    pub fn throttles(&self, from: Time, to: Time) -> impl Iterator<Item = &Strike> {
        overlapping(&self.strikes, from, to).filter(|strike| strike.is_throttle)
    }
}

/// From a fault in the player store, until the harness saw the store work again.
#[derive(Clone, Copy)]
pub(crate) struct StoreOutage {
    /// The place in the scenario of the fault that began it.
    pub fault: usize,
    pub from: Time,
    pub until: Time,
}

/// A fault that has struck.
pub(crate) struct Strike {
    /// Its place in the scenario.
    pub fault: usize,
    pub at: Time,
    /// What happens until then is put down to it.
    pub until: Time,
    /// The latest `until` of this and all earlier strikes.
    pub horizon: Time,
    pub may_stall: bool,
    /// A throttle can slow anyone, through a follower too, so nobody is healthy before `until`.
    pub is_throttle: bool,
    /// It only [degrades](crate::scenario::Action::degrades) its servers, so their players stay healthy.
    pub degrades: bool,
    /// It gives every server less than it needs, so the fleet has no room for another player.
    pub leaves_no_room: bool,
    pub servers: Vec<ServerId>,
}

pub(crate) struct AdminCall {
    pub user: usize,
    pub session: SessionId,
    pub request: Request,
    pub not_before: Time,
    /// Whether it has been confirmed before.
    pub is_repeat: bool,
}

/// The strikes that something lasting from `from` to `to` is put down to, oldest first.
#[inline]
pub(crate) fn overlapping(
    strikes: &[Strike],
    from: Time,
    to: Time,
) -> impl Iterator<Item = &Strike> {
    let recent = strikes.iter().rev().take_while(|strike| from < strike.horizon).count();
    strikes[strikes.len() - recent..].iter().filter(move |it| from < it.until && it.at <= to)
}
