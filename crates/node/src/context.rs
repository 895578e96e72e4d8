//! What all of a worker's shards share.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use siphasher::sip::SipHasher24;
use surefoot_game::{Game, Time};
use surefoot_wire::notice::Route;
use surefoot_wire::{Entropy, Epoch, ShardId};

use crate::counters::{Count, Counters};
use crate::disk_queue::DiskQueue;
use crate::fleet::copyset::Copyset;
use crate::fleet::gossip::Fleet;
use crate::guard::Guard;
use crate::map::{Cluster, Peer, Placement, ServerId, Version};
use crate::peer::links::Links;
use crate::peer::message::{Frame, Message};
use crate::pressure::Pressure;
use crate::settings::{Keys, Settings};
use crate::shard::transfer::Transfers;
use crate::status::{Condition, Load};
use crate::wall_clock::WallClock;

/// After an outage of the cluster's own, players get this long to resend before fillers resume.
const FILLER_HOLD: Duration = Duration::from_secs(1);

pub(crate) struct Context<G: Game> {
    pub now: Time,
    pub wall_clock: WallClock,
    pub game: Arc<G>,
    /// A leader calls `game` only through this.
    pub guard: Arc<Guard>,
    pub me: Peer,
    pub cluster: Cluster,
    pub settings: Settings,
    pub keys: Keys,
    pub entropy: Entropy,
    /// For cookies and path challenges, which only this worker has to recognise.
    pub mac_key: [u8; 16],
    pub links: Links,
    pub fleet: Fleet,
    pub copyset: Copyset,
    pub disk: DiskQueue,
    pub transfers: Transfers,
    pub counters: Counters,
    /// Recounted at each round of timers, and raised in between by each login.
    pub load: Load,
    /// The weight of the shards that this worker leads or is about to.
    pub weight: u32,
    pub pressure: Pressure,
    /// Since when it has had no time for more players.
    pub crowded_since: Option<Time>,
    /// What [`Links::are_slow`] said at the last round of timers.
    pub has_slow_links: bool,
    pub fillers_held_until: Time,
    /// How many steps that were left for later may still be made in this pass.
    pub deferred_budget: usize,
    /// Scratch space, for the blocks of a state that are about to be stepped.
    pub before_step: G::State,
}

impl<G: Game> Context<G> {
    #[inline]
    pub fn count(&mut self, what: Count) {
        self.counters.counts[what] += 1;
    }

    #[inline]
    pub fn send(&mut self, to: Peer, shard: ShardId, epoch: Epoch, message: Message) {
        self.links.send(to, &Frame::Shard { shard, epoch, message });
    }

    pub fn is_down(&mut self, peer: Peer) -> bool {
        self.links.is_down(self.now, peer)
    }

    /// The fit workers of other servers.
    pub fn fit_elsewhere(&self) -> impl Iterator<Item = &(Peer, Load)> {
        self.fleet.fit().iter().filter(|(peer, _)| peer.worker.server != self.me.worker.server)
    }

    /// How busy they are, on average.
    pub fn busy_percent_elsewhere(&self) -> usize {
        let busy: usize =
            self.fit_elsewhere().map(|(_, load)| usize::from(load.busy_percent)).sum();
        busy.checked_div(self.fit_elsewhere().count()).unwrap_or(100)
    }

    /// The server of each worker in this condition, except on this server.
    pub fn elsewhere(&self, condition: Condition) -> impl Iterator<Item = ServerId> {
        let such = self.fleet.alive().filter(move |(_, load)| load.condition == condition);
        such.map(|(peer, _)| peer.worker.server).filter(|it| *it != self.me.worker.server)
    }

    pub fn mac(&self, of: impl Hash) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.mac_key);
        of.hash(&mut hasher);
        hasher.finish()
    }

    /// When a hold on fillers that begins now would end.
    pub fn filler_hold(&self) -> Time {
        self.now + FILLER_HOLD
    }

    pub fn route(&self, version: Version, placement: &Placement) -> Route {
        let replica_set = placement.active.iter().flat_map(|replica_set| replica_set.members());
        let endpoints = replica_set.filter_map(|peer| self.fleet.ports(peer.worker));
        Route { version: version.0, endpoints: endpoints.map(|ports| ports.players).collect() }
    }
}

/// Whether `every` has passed since `last`, which then becomes `now`.
#[inline]
pub(crate) fn elapsed(last: &mut Time, now: Time, every: Duration) -> bool {
    let due = *last == Time(0) || now - *last >= every;
    if due {
        *last = now;
    }
    due
}
