//! A scenario: who plays, how, and what goes wrong. `docs/test/scenarios.md` describes the file.

mod fault;
mod mtu;
mod parse;
mod population;
mod value;
mod views;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use crate::stage::RECOVERY;
pub use fault::{Action, Cut, Disk, Expect, Fault, Partner, Resource, Target, Throttle};
pub use mtu::Mtu;
pub use parse::ScenarioError;
pub use population::{
    Behaviour, Event, EventAction, Ids, Intrusion, JoinRetry, Network, Outsider, Population,
    SendPhase,
};
pub use value::{Moments, Rate, Share, Span, Windows};
pub(crate) use value::{seconds, unit};
pub use views::Views;

/// The network that needs no table: no delay and no loss.
const CLEAN: &str = "clean";
/// How soon after one crash the cluster must survive another.
pub const CRASH_SPACING: Duration = Duration::from_secs(10);

/// One run's plan. Get one with [`str::parse`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Names it in the report.
    pub name: String,
    /// What it shows.
    pub description: String,
    /// Every draw follows from it.
    pub seed: u64,
    /// How long players make inputs. The read-back comes after that.
    #[serde(deserialize_with = "value::amount")]
    pub duration_s: f64,
    /// Inputs before this are checked, but not timed.
    #[serde(deserialize_with = "value::amount")]
    pub measure_from_s: f64,
    /// What each population starts from. Parsing has already applied it.
    pub defaults: Population,
    /// The emulated networks, by name.
    #[serde(rename = "network")]
    pub networks: BTreeMap<String, Network>,
    /// At least one.
    #[serde(rename = "population", deserialize_with = "value::tables")]
    pub populations: Vec<Population>,
    /// It matters only in a run with view servers.
    pub views: Views,
    /// Makes every client impatient.
    pub join_retry: Option<JoinRetry>,
    /// Strangers.
    #[serde(rename = "outsider", deserialize_with = "value::tables")]
    pub outsiders: Vec<Outsider>,
    /// What happens to players.
    #[serde(rename = "event", deserialize_with = "value::tables")]
    pub events: Vec<Event>,
    /// What happens to the cluster, in order of time.
    #[serde(rename = "fault", deserialize_with = "value::tables")]
    pub faults: Vec<Fault>,
    /// The most sessions that a worker has been set to admit. Whoever starts the servers fills it in.
    #[serde(skip)]
    pub seats: Option<u32>,
}

impl Default for Scenario {
    fn default() -> Self {
        Scenario {
            name: "unnamed".into(),
            description: String::new(),
            seed: 1,
            duration_s: 30.0,
            measure_from_s: 0.0,
            defaults: Population::default(),
            networks: BTreeMap::new(),
            views: Views::default(),
            populations: vec![Population::default()],
            join_retry: None,
            outsiders: Vec::new(),
            events: Vec::new(),
            faults: Vec::new(),
            seats: None,
        }
    }
}

impl Scenario {
    /// How long players make inputs.
    pub fn duration(&self) -> Duration {
        seconds(self.duration_s)
    }

    /// When timing begins.
    pub fn measure_from(&self) -> Duration {
        seconds(self.measure_from_s)
    }

    /// Lowers the MTU of every network to `mtu`, and that of the clean one too.
    pub fn limit_mtu(&mut self, mtu: Mtu) {
        self.networks.entry(CLEAN.into()).or_default();
        self.networks.values_mut().for_each(|network| network.mtu = network.mtu.min(mtu));
    }

    /// Whether some players set off bugs in the game.
    pub fn has_poison(&self) -> bool {
        self.populations.iter().any(|it| it.behaviour == Some(Behaviour::Poison))
    }

    /// The size of each population in a run of `sessions`. Rounding never changes the total.
    pub fn sizes(&self, sessions: u32) -> Vec<u32> {
        let (mut shares, mut placed) = (0.0, 0);
        let size = |population: &Population| {
            shares += population.share;
            let total = (shares * f64::from(sessions)).round() as u32;
            total - std::mem::replace(&mut placed, total)
        };
        self.populations.iter().map(size).collect()
    }

    /// How many players may have asked to join by `at`, if the populations have these `sizes`.
    pub(crate) fn offered_by(&self, at: Duration, sizes: &[u32]) -> u64 {
        let all = self.populations.iter().zip(sizes);
        let begun = all.filter(|(it, _)| it.join_s.low <= at.as_secs_f64());
        begun.map(|(_, size)| u64::from(*size)).sum()
    }

    /// Whether `fault` is aimed at the player store.
    pub fn hits_store(&self, fault: &Fault) -> bool {
        match &fault.target {
            Target::Same(id) => self.faults.iter().any(|it| it.id == *id && self.hits_store(it)),
            target => *target == Target::Store,
        }
    }

    /// Whether `fault` is beyond a single crash, so that only safety is promised across it.
    /// Unless its `expect` says, it is if it takes every server away, is an operator's word, comes within
    /// [`CRASH_SPACING`] after another machine's crash or 3 s before it, is a crash while the
    /// coordinator is out, or has the `same` target as a fault that is beyond a single crash.
    pub fn may_stall(&self, fault: &Fault) -> bool {
        if let Some(expect) = fault.expect {
            return expect != Expect::Recover;
        }
        let follows = |later: &Fault, earlier: &Fault| match &later.target {
            Target::Same(id) => *id == earlier.id && later.id != earlier.id,
            _ => false,
        };
        // Those who are playing are promised everything, whatever the store does meanwhile.
        // Movement does not depend on a view server either.
        let is_crash = |fault: &Fault| {
            fault.is_crash() && !self.hits_store(fault) && fault.target != Target::View
        };
        let compounds = |other: &Fault| match other.action {
            Action::CoordinatorOutage => {
                let end = other.lasts().map_or(Duration::MAX, |lasts| other.at() + lasts);
                (other.at()..end).contains(&fault.at())
            }
            _ => {
                is_crash(other)
                    && fault.at() < other.at() + CRASH_SPACING
                    && other.at() < fault.at() + RECOVERY
                    && !(other.id == fault.id || follows(fault, other) || follows(other, fault))
            }
        };
        let spares_servers = fault.action.degrades()
            || matches!(
                fault.action,
                Action::Add | Action::ClockStep | Action::CoordinatorOutage | Action::Throttle
            );
        fault.target == Target::All && !spares_servers
            || matches!(fault.action, Action::Resume | Action::AcceptLoss)
            || self.faults.iter().any(|it| follows(fault, it) && self.may_stall(it))
            || is_crash(fault) && self.faults.iter().any(compounds)
    }

    /// Whether an era may begin that is no loss. That takes sealed disks, or an operator's `resume`.
    pub fn may_restart(&self) -> bool {
        let allows = |it| matches!(it, Action::Stop | Action::AwaitCrash | Action::Resume);
        self.faults.iter().any(|fault| allows(fault.action))
    }

    /// Whether sessions need not come back, once the faults up to number `last` have struck.
    /// An orderly stop, even of every server, is no excuse.
    pub(crate) fn may_stay_stalled(&self, last: usize) -> bool {
        let says = |fault: &Fault| match fault.expect {
            _ if matches!(fault.action, Action::Resume | Action::AcceptLoss) => Some(false),
            Some(Expect::Resume) => Some(false),
            Some(Expect::Stall) => Some(true),
            _ if fault.action == Action::Stop && fault.disk == Disk::Kept => None,
            _ if matches!(fault.target, Target::Same(_)) && fault.disk == Disk::Kept => None,
            _ => self.may_stall(fault).then_some(true),
        };
        self.faults[..=last].iter().rev().find_map(says).unwrap_or(false)
    }
}
