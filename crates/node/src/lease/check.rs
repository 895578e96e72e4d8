//! What a leader must learn before it answers again, after it has been frozen or cut off.
//!
//! An ordinary takeover fences the old replica set, so an absent leader can commit nothing. A
//! takeover under an accepted loss fences nobody: the leader and a follower may come back together,
//! and commit in an era that has ended. So a worker that has been absent for long enough to count as
//! down first makes sure of its map. It asks the coordinator. Play must go on without that, so if no
//! answer comes, it is enough that none of the workers that were up knows of a later era. Some of
//! those may have died since, so as many members as renew a lease will do too.
//!
//! A hypervisor's pause stops every clock of its guest. All that shows afterwards is that the wall
//! clock is set forward, so such a jump counts as an absence too.

use std::collections::BTreeSet;
use std::time::Duration;

use surefoot_game::Time;

use crate::gossip::ClusterView;
use crate::link::links::Links;
use crate::link::message::Frame;
use crate::map::{Member, WorkerId};
use crate::time::interval::Interval;
use crate::tuning::INTERVAL;

/// A loss can be accepted only once gossip shows a worker as down or cut off, which takes no less.
const ABSENT_AFTER: Duration = Duration::from_millis(600);
/// The peers' word is the weaker, since servers that started during the absence are not among them.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct LeaseCheck {
    /// When a datagram last made the round trip to another server, as of the last pass.
    in_touch_at: Time,
    doubt: Option<Doubt>,
    /// When the wall clock last jumped forward. What came before may be older than it seems.
    pub clock_jumped_at: Time,
}

/// It lasts from an absence until the map is known to be current.
struct Doubt {
    /// When the absence ended. Whatever was asked for earlier may have waited in a queue.
    back_at: Time,
    /// The workers that were up before the absence.
    former_peers: BTreeSet<WorkerId>,
    /// The workers that have since said that they know of no later era.
    agreed: BTreeSet<WorkerId>,
    knows_of_later_era: bool,
    ask_timer: Interval,
}

impl Doubt {
    fn do_enough_agree(&self, view: &ClusterView) -> bool {
        let agreed = self.agreed.iter().copied().chain([view.me().worker]);
        let servers = BTreeSet::from_iter(agreed.map(|worker| worker.server));
        let members = view.members().filter(|it| servers.contains(&it.id)).count();
        self.former_peers.is_subset(&self.agreed) || members >= view.lease_quorum()
    }
}

impl LeaseCheck {
    pub fn new(now: Time) -> LeaseCheck {
        LeaseCheck { in_touch_at: now, doubt: None, clock_jumped_at: Time(0) }
    }

    /// Whether the worker must confirm nothing.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Called in every pass, before anything is committed.
    #[inline]
    pub fn note_pass(&mut self, now: Time, links: &Links, view: &ClusterView) {
        if now - self.in_touch_at >= ABSENT_AFTER {
            self.begin_doubt(now, view);
        }
        self.in_touch_at = links.echoed_at().unwrap_or(self.in_touch_at);
    }

    /// The wall clock has gained so much on the worker's own time.
    pub fn note_clock_jump(&mut self, now: Time, gained: Duration, view: &ClusterView) {
        if gained >= ABSENT_AFTER {
            tracing::warn!(
                ?gained,
                "the wall clock has jumped, so this machine may have been paused"
            );
            self.clock_jumped_at = now;
            self.begin_doubt(now, view);
        }
    }

    fn begin_doubt(&mut self, now: Time, view: &ClusterView) {
        let others = || view.alive().map(|(peer, _)| peer.worker);
        let mut former_peers =
            self.doubt.take().map_or_else(|| others().collect(), |doubt| doubt.former_peers);
        former_peers.remove(&view.me().worker);
        self.doubt = Some(Doubt {
            back_at: now,
            former_peers,
            agreed: BTreeSet::new(),
            knows_of_later_era: false,
            ask_timer: Interval::default(),
        });
    }

    /// Whether the absence is over, so that asking is of use.
    pub fn needs_map(&self, now: Time) -> bool {
        self.is_in_doubt() && now - self.in_touch_at < ABSENT_AFTER
    }

    /// The worker has been given all that the coordinator held at `as_of`.
    pub fn handle_current_map(&mut self, as_of: Time) {
        self.doubt.take_if(|doubt| as_of >= doubt.back_at);
    }

    /// For a worker that leads nothing: to lead again, it must write to the coordinator anyway.
    pub fn dismiss(&mut self) {
        self.doubt = None;
    }

    /// Asks the peers which eras they know, if the coordinator has not answered, and ends the doubt
    /// once enough agree. They are asked early, so that one who knows better is heard in time.
    pub fn ask_peers(&mut self, now: Time, links: &mut Links, view: &ClusterView) {
        let Some(doubt) = &mut self.doubt else { return };
        let waited = now - doubt.back_at;
        if waited < COORDINATOR_PATIENCE / 2 || doubt.knows_of_later_era {
            return;
        }
        if waited >= COORDINATOR_PATIENCE && doubt.do_enough_agree(view) {
            self.doubt = None;
        } else if doubt.ask_timer.fire(now, INTERVAL) {
            let peers = view.members().flat_map(Member::peers).map(|(peer, _)| peer);
            for peer in peers.filter(|peer| !doubt.agreed.contains(&peer.worker)) {
                links.send(peer, &Frame::AskEras { asked_at: now });
            }
        }
    }

    /// Takes a peer's answer. `is_ahead` says that its map has an era that ours lacks.
    pub fn handle_eras(&mut self, from: WorkerId, asked_at: Time, is_ahead: bool) {
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| asked_at >= doubt.back_at) {
            doubt.knows_of_later_era |= is_ahead;
            doubt.agreed.insert(from);
        }
    }
}
