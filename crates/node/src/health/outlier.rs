//! The one policy for stepping aside: when a worker that alone has some trouble gives up leading,
//! for how long, and how many servers may do so at once.
//!
//! Its heartbeats go on, so nobody else would ever depose it. The sensors only say whether this
//! worker has a trouble that the others have not.

use std::collections::BTreeSet;
use std::time::Duration;

use enum_map::{Enum, EnumMap};
use surefoot_game::Time;

use super::store_watch::RECONNECTED_WITHIN;
use crate::gossip::ClusterView;
use crate::rank::Rank;
use crate::status::{Condition, Load};
use crate::tuning::{FIRST_PROBATION, GOSSIP_SPREADS_WITHIN, REFUSING_LEVEL};

/// To step aside again within this, after coming back, is a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(120);
/// Each relapse doubles the probation, so many times at most.
const MOST_DOUBLINGS: u32 = 4;

/// Why a worker steps aside, the gravest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Enum)]
pub(crate) enum Cause {
    /// Many of its packets to or from the other servers are lost.
    Loss,
    /// Most of its players have been carried for a while.
    Players,
    /// It cannot use the player store.
    Store,
    /// The store confirms the others' writes, and not its own.
    Saving,
    /// Its server's build has other rules.
    Rules,
    /// Its disk has stalled.
    Disk,
    /// Its disk makes every reply late.
    SlowDisk,
    /// It would make even a few players late.
    Lateness,
    /// It has heard no server outside its failure domain.
    Isolation,
}

/// What a cause is gossiped as, how long it must last, and how long it is held against a worker after it has ended.
struct Terms(Condition, Duration, Duration);

impl Cause {
    fn terms(self) -> Terms {
        let (none, ms) = (Duration::ZERO, Duration::from_millis);
        match self {
            // Loss that strikes everyone shows on some links sooner than on others.
            Cause::Loss => Terms(Condition::LosingPackets, ms(300), ms(2_000)),
            // Only players can show whether this has ended, and a try may cost them a pause.
            Cause::Players => Terms(Condition::CutOffFromPlayers, none, FIRST_PROBATION),
            Cause::Store => Terms(Condition::CutOffFromStore, GOSSIP_SPREADS_WITHIN, none),
            // Only a replica writes, so these too can be seen to have ended only by another try.
            // After an outage of everybody's, some connect again sooner than others.
            Cause::Saving => Terms(Condition::CutOffFromStore, RECONNECTED_WITHIN, FIRST_PROBATION),
            Cause::SlowDisk => Terms(Condition::SlowDisk, ms(1_500), FIRST_PROBATION),
            Cause::Rules => Terms(Condition::OtherRules, none, none),
            Cause::Disk => Terms(Condition::DiskOnProbation, none, ms(5_000)),
            Cause::Lateness => Terms(Condition::Ejected, none, none),
            Cause::Isolation => Terms(Condition::Reconnected, none, ms(5_000)),
        }
    }
}

#[derive(Default)]
pub(crate) struct OutlierPolicy {
    /// Since when each cause has been reported without a break.
    since: EnumMap<Cause, Option<Time>>,
    /// Until when each keeps the worker aside.
    until: EnumMap<Cause, Option<Time>>,
    /// Until then, its view of the others may be from before it was disabled.
    uninformed_until: Time,
    was_aside_at: Option<Time>,
    relapses: u32,
    /// When it last came back early because logins were being refused.
    recalled_at: Option<Time>,
    may_be_recalled: bool,
}

impl OutlierPolicy {
    pub fn is_aside_for(&self, cause: Cause) -> bool {
        self.until[cause].is_some()
    }

    /// Takes what the sensors find now. Returns the worker's condition, if it is to be aside. One that
    /// `is_disabled` serves nobody anyway, and may not know how the others are.
    pub fn review(
        &mut self,
        now: Time,
        found: EnumMap<Cause, bool>,
        view: &ClusterView,
        is_disabled: bool,
    ) -> Option<Condition> {
        if is_disabled {
            self.uninformed_until = now + GOSSIP_SPREADS_WITHIN;
        }
        let is_informed = now >= self.uninformed_until;
        let mut has_begun = self.until.values().any(Option::is_some);
        for (cause, is_found) in found {
            let Terms(_, patience, probation) = cause.terms();
            self.since[cause] = is_found.then(|| self.since[cause].unwrap_or(now));
            let is_upheld = |since| now - since >= patience || self.is_aside_for(cause);
            if !self.since[cause].is_some_and(is_upheld) {
                self.until[cause].take_if(|until| now >= *until);
            } else if has_begun || !is_informed || can_be_spared(view, cause) {
                if !std::mem::replace(&mut has_begun, true) {
                    self.begin(now);
                }
                self.until[cause] = Some(now + probation * (1 << self.relapses));
            }
        }
        let (cause, _) = self.until.iter().find(|(_, until)| until.is_some())?;
        // A worker whose trouble may be over is better than none to a fleet that is overloaded.
        let is_needed =
            !found[cause] && view.fit_elsewhere().all(|(_, load)| load.level >= REFUSING_LEVEL);
        // A few accounts may have been most of its players. Among a full fleet's they no longer are, so
        // one more try is fair. If that fails too, the cut is real.
        let is_recalled = cause == Cause::Players
            && self.may_be_recalled
            && !found[cause]
            && view.fit_elsewhere().any(|(_, load)| refuses_logins(load));
        if is_informed && (is_needed || is_recalled || !can_be_spared(view, cause)) {
            self.recalled_at = is_recalled.then_some(now).or(self.recalled_at);
            self.until.clear();
            return None;
        }
        self.was_aside_at = Some(now);
        Some(cause.terms().0)
    }

    fn begin(&mut self, now: Time) {
        self.may_be_recalled = self.recalled_at.is_none_or(|at| now - at > FIRST_PROBATION);
        let is_relapse = self.was_aside_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
        self.relapses = if is_relapse { MOST_DOUBLINGS.min(self.relapses + 1) } else { 0 };
    }
}

fn refuses_logins(load: &Load) -> bool {
    load.level >= REFUSING_LEVEL || (1..=load.sessions).contains(&load.session_limit)
}

/// Half of the servers that are in service may be aside at once: those with the gravest causes, and then the
/// lowest IDs. So neither a fault that many share, nor cheats who ask to be carried, can empty the fleet.
fn can_be_spared(view: &ClusterView, ours: Cause) -> bool {
    let me = view.me().worker.server;
    let (mut up, mut ahead) = (BTreeSet::from([me]), BTreeSet::new());
    for (peer, load) in view.alive().filter(|(_, it)| it.as_follower() > Rank::Leaving) {
        let (server, mut causes) = (peer.worker.server, (0..Cause::LENGTH).map(Cause::from_usize));
        up.insert(server);
        if server != me
            && causes.any(|it| it.terms().0 == load.condition && (it, server) < (ours, me))
        {
            ahead.insert(server);
        }
    }
    ahead.len() < up.len() / 2 && view.elsewhere(Condition::Fit).next().is_some()
}
