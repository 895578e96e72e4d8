//! What is done to the cluster. The lab and the simulator carry faults out; here they are only
//! described.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surefoot_game::fixed::Rng;

use super::value::{Span, seconds};
use crate::stage::RECOVERY;

/// T6: down to this share of its need, a cluster slows and does not stop.
const LEAST_SHARE_TO_PLAY_ON: f64 = 0.75;
/// T6: with less, it has this long to recover.
const SLOW_RECOVERY: Duration = Duration::from_secs(5);
const DEFAULT_QUEUE: Span = Span::exactly(300.0);
/// A `slow` server loses its cores for a part of each such slice, which is too short to be a stall.
const SLICE_MS: f64 = 2.0;

/// One fault.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Names it in the report and in later targets. By default `fault-1`, `fault-2` and so on.
    #[serde(default)]
    pub id: String,
    /// When. A span is drawn once, when the scenario is parsed: see [`Fault::at`].
    pub at_s: Span,
    /// How long until it is undone: see [`Fault::lasts`].
    pub for_s: Option<Span>,
    /// What is done.
    pub action: Action,
    /// To whom.
    #[serde(default)]
    pub target: Target,
    /// A second server that a `kill` takes at the same moment. Three followers survive that.
    pub with: Option<Partner>,
    /// What a restarted server finds on its disk.
    #[serde(default)]
    pub disk: Disk,
    /// Which packets a partition drops.
    #[serde(default)]
    pub drop: Cut,
    /// What share of those it drops. By default, all.
    pub loss: Option<f64>,
    /// With these two, a partition flaps: see [`Fault::flap`].
    pub down_s: Option<Span>,
    /// See `down_s`.
    pub up_s: Option<Span>,
    /// How far a `clock_step` moves the wall clock. By default, an hour back.
    pub by_s: Option<i32>,
    /// What a `throttle` limits: see [`Fault::throttle`].
    pub resource: Option<Resource>,
    /// How much of it is left, or how much of each core a `slow` server has.
    pub share: Option<f64>,
    /// The longest wait in a throttled link's queue.
    pub queue_ms: Option<Span>,
    /// How long each stop of `stalls` lasts: see [`Fault::hiccups`].
    pub stall_ms: Option<Span>,
    /// How long each hold-up of `jitter` lasts.
    pub delay_ms: Option<Span>,
    /// From the start of one of those to the start of the next.
    pub every_s: Option<Span>,
    /// Overrides the guess of [`super::Scenario::may_stall`].
    pub expect: Option<Expect>,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// The server vanishes: no goodbye, and no port-closed errors.
    Kill,
    /// Nothing is done. The lab waits for the server that a `poison` ends, and goes on as after a kill.
    AwaitCrash,
    /// The server is asked to stop, and hands its shards over first.
    Stop,
    /// The server freezes.
    Pause,
    /// The server gets only a seventh of its time, in stops of 60 ms.
    Starve,
    /// A new server starts.
    Add,
    /// The server starts again, after being killed if it was still running.
    Restart,
    /// Packets are dropped.
    Partition,
    /// An operator says that the stalled shards' disks are the latest.
    Resume,
    /// An operator gives up on every stalled shard.
    AcceptLoss,
    /// If PostgreSQL has no primary, an operator promotes a machine that no fault has hit.
    Promote,
    /// An operator empties the server.
    Drain,
    /// The server's disk has no room.
    DiskFull,
    /// The server's disk stops answering.
    DiskStall,
    /// The whole coordinator stops answering.
    CoordinatorOutage,
    /// The server's wall clock jumps.
    ClockStep,
    /// The server gets only a share of the network or the CPU that it has been using.
    Throttle,
    /// The server is stopped again and again.
    Stalls,
    /// The server has only a share of each of its cores.
    Slow,
    /// All the datagrams that the server sends and receives are held up now and then.
    Jitter,
}

impl Action {
    /// Whether it makes a machine bad, but leaves it working. No input is excused for that.
    pub fn degrades(self) -> bool {
        matches!(self, Action::Stalls | Action::Slow | Action::Jitter)
    }
}

/// What a throttle limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// The bytes that a server sends, to players and to other servers.
    NetworkOut,
    /// The bytes that it receives.
    NetworkIn,
    /// The CPU time of all its threads.
    Cpu,
}

/// A `throttle` fault's limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Throttle {
    /// What is limited.
    pub resource: Resource,
    /// Of what the server used in the 5 s before.
    pub share: f64,
    /// A datagram that would wait longer than this for a link is dropped.
    pub queue: Duration,
}

impl Throttle {
    /// Whether T6 promises that play goes on while it lasts.
    pub fn must_play_on(self) -> bool {
        self.share >= LEAST_SHARE_TO_PLAY_ON
    }

    /// How soon after its end T1 must hold again.
    pub fn recovery(self) -> Duration {
        if self.must_play_on() { RECOVERY } else { SLOW_RECOVERY }
    }
}

/// Whom a fault hits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    /// The server with the most sessions.
    #[default]
    Busiest,
    /// A running server, drawn from the seed.
    Random,
    /// Every server.
    All,
    /// Every server but the first so many, which is what Kubernetes stops to scale down.
    Beyond(usize),
    /// A relay.
    Relay,
    /// A view server.
    View,
    /// The machine with the coordinator's leader, and the server on it.
    Coordinator,
    /// The player store's process, or PostgreSQL's primary.
    Store,
    /// Everything in the zone that has etcd's leader and PostgreSQL's primary.
    Zone,
    /// Whatever the fault with this ID hit.
    Same(String),
    /// The server that took over the most from the target of the fault with this ID.
    Heir(String),
    /// A server that shared shards with the target of the fault with this ID.
    Peer(String),
}

/// The second server of a pair, by what it is to the first in the most shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Partner {
    /// The preferred successor in shards that the first leads.
    Successor,
    /// The last follower in those.
    LastFollower,
    /// Another follower of the shards that the first follows.
    FellowFollower,
}

/// What a restarted server finds on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// All that it left there.
    #[default]
    Kept,
    /// Nothing.
    Empty,
    /// A copy from earlier in the run.
    Old,
    /// Its files, with some bytes changed.
    Damaged,
}

/// Which packets a partition drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cut {
    /// All between the target and the other servers.
    #[default]
    ClusterBothWays,
    /// The target's, to other servers.
    TargetToCluster,
    /// Other servers', to the target.
    ClusterToTarget,
    /// The target's, to players.
    TargetToClients,
    /// Players', to the target.
    ClientsToTarget,
    /// All between the target and one of its peers.
    OneLinkBothWays,
    /// All between the target and the other servers or the players.
    Everything,
}

/// What is promised across a fault, besides safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Expect {
    /// It is a single fault: T3 and T4 must hold.
    Recover,
    /// Sessions may pause for as long as it takes, but all must be back by the end of the run.
    Resume,
    /// It is beyond a single crash: sessions may stall, even to the end of the run.
    Stall,
}

impl Fault {
    /// `action` on `target`, with every other key at its default.
    pub fn new(id: impl Into<String>, at: Duration, action: Action, target: Target) -> Fault {
        Fault {
            id: id.into(),
            at_s: Span::exactly(at.as_secs_f64()),
            for_s: None,
            action,
            target,
            with: None,
            disk: Disk::default(),
            drop: Cut::default(),
            loss: None,
            down_s: None,
            up_s: None,
            by_s: None,
            resource: None,
            share: None,
            queue_ms: None,
            stall_ms: None,
            delay_ms: None,
            every_s: None,
            expect: None,
        }
    }

    /// When it strikes, from the start of the run.
    pub fn at(&self) -> Duration {
        seconds(self.at_s.low)
    }

    /// How long until it is undone: until a paused server wakes, a partition heals, or a killed,
    /// stopped or restarting server starts again.
    pub fn lasts(&self) -> Option<Duration> {
        self.for_s.map(|span| seconds(span.low))
    }

    /// For how long the links of a partition that flaps are down, and then up.
    pub fn flap(&self) -> Option<(Duration, Duration)> {
        Some((seconds(self.down_s?.low), seconds(self.up_s?.low)))
    }

    /// Its limit, if it is a `throttle`.
    pub fn throttle(&self) -> Option<Throttle> {
        let queue = seconds(self.queue_ms.unwrap_or(DEFAULT_QUEUE).low / 1e3);
        Some(Throttle { resource: self.resource?, share: self.share?, queue })
    }

    /// If it [degrades](Action::degrades) a machine: how long each hiccup lasts, and the calm after it.
    pub fn hiccups(&self, seed: u64) -> Option<impl Iterator<Item = [Duration; 2]> + use<>> {
        let (lasts_ms, every_s) = match self.action {
            Action::Stalls => (self.stall_ms?, self.every_s?),
            Action::Jitter => (self.delay_ms?, self.every_s?),
            Action::Slow => {
                (Span::exactly((1.0 - self.share?) * SLICE_MS), Span::exactly(SLICE_MS / 1e3))
            }
            _ => return None,
        };
        let mut rng = Rng::new(seed);
        Some(std::iter::repeat_with(move || {
            let lasts = lasts_ms.millis(&mut rng);
            [lasts, every_s.seconds(&mut rng).saturating_sub(lasts)]
        }))
    }

    /// Whether it takes a machine away without warning.
    pub(super) fn is_crash(&self) -> bool {
        match self.action {
            Action::Kill
            | Action::AwaitCrash
            | Action::Pause
            | Action::Starve
            | Action::Partition => true,
            Action::Restart => !matches!(self.target, Target::Same(_)),
            _ => false,
        }
    }
}

impl Target {
    /// The ID of the fault that it refers to.
    pub fn earlier_fault(&self) -> Option<&str> {
        match self {
            Target::Same(id) | Target::Heir(id) | Target::Peer(id) => Some(id),
            _ => None,
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Target, String> {
        Ok(match (text.as_str(), text.split_once(':')) {
            ("busiest", _) => Target::Busiest,
            ("random", _) => Target::Random,
            ("all", _) => Target::All,
            ("relay", _) => Target::Relay,
            ("view", _) => Target::View,
            ("coordinator", _) => Target::Coordinator,
            ("store", _) => Target::Store,
            ("zone", _) => Target::Zone,
            (_, Some(("beyond", kept))) => Target::Beyond(
                kept.parse().map_err(|_| format!("`{kept}` is no count of servers"))?,
            ),
            (_, Some(("same", id))) => Target::Same(id.into()),
            (_, Some(("heir", id))) => Target::Heir(id.into()),
            (_, Some(("peer", id))) => Target::Peer(id.into()),
            _ => {
                return Err(format!(
                    "unknown target `{text}`, expected busiest, random, all, relay, view, \
                     coordinator, store, zone, beyond:N, same:ID, heir:ID or peer:ID"
                ));
            }
        })
    }
}
