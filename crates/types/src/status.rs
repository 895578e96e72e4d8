//! The cluster as one worker sees it, for operators and the lab.

use serde::{Deserialize, Serialize};
use surefoot_game::Era;
use surefoot_wire::{Epoch, ShardId};

use crate::events::EventBacklog;
use crate::map::{Member, Placement, ServerId, WorkerId};
use crate::punctuality::{LateCause, LateShare, Punctuality};

/// Every server and every shard. Figures for other workers come by gossip, and lag a little.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// In order of ID.
    pub servers: Vec<ServerStatus>,
    /// In order of ID.
    pub shards: Vec<ShardStatus>,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// What it registered.
    #[serde(flatten)]
    pub member: Member,
    /// One for each of its workers.
    pub loads: Vec<Load>,
    /// The round of gossip that each of those is from. It rises for as long as the worker is heard of.
    #[serde(skip)]
    pub rounds: Vec<u64>,
}

/// What a worker says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Whether it can take shards.
    pub condition: Condition,
    /// The sessions that it steps.
    pub sessions: u32,
    /// The shards that it leads.
    pub shards: u16,
    /// How many it admits.
    pub session_limit: u32,
    /// How many would take all of its time, by its own measurements.
    pub capacity: u32,
    /// How much of its time it has worked lately.
    pub busy_percent: u8,
    /// Its level of overload. At 0 it has no standing queue.
    pub level: u8,
    /// Whether it has had time to spare and no standing queue for a while, and is no later than the others.
    pub calm: bool,
    /// How many of its inputs it has answered on time lately.
    #[serde(default)]
    pub punctuality: Punctuality,
    /// The share of its last five seconds in which it made an input late, or would have if it had players.
    #[serde(skip)]
    pub lateness: LateShare,
    /// The most sessions that it may lead, if it has been later than the other servers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub on_time_limit: Option<u32>,
    /// In a noisy fleet, the most shards that it has proven room for.
    #[serde(skip)]
    pub shard_limit: Option<u16>,
    /// Whether it has lately given shards away for its lateness. Balance then gives it only those back.
    #[serde(skip)]
    pub has_shed: bool,
    /// Whether it keeps players whom it makes late, because no other server has room for them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_room: bool,
    /// Whether it has had under half its share of the shards, as after a restart, and has room for the rest.
    #[serde(skip)]
    pub is_spare: bool,
    /// The longest that players went without a leader, of the shards that it has just taken over.
    #[serde(skip)]
    pub takeover_pause_ms: u32,
    /// The lost leaders of those shards. A leader that handed over, for any cause, is not among them.
    #[serde(skip)]
    pub lost_leaders: ServerFilter,
    /// How it finds the player store.
    pub store: StoreHealth,
    /// The offline players that it has yet to write to the store. While it drains, the online too.
    pub unsaved: u32,
    /// The events that wait for the backend, in the shards that it leads.
    #[serde(default)]
    pub events: EventBacklog,
    /// Whether it failed to replay steps that two other servers agree on, so that its rules differ
    /// from theirs. That lasts while the one that replayed them could take shards in its place.
    pub outvoted: bool,
    /// How many servers, its own among them, renew its lease while the coordinator is away. Those
    /// that it knows to be retired are added. So only a departure can lower it, and by one at most.
    pub lease_quorum: u16,
    /// How many departures it knows of. The sum of the two never falls, so old news errs on the safe side.
    #[serde(default)]
    pub departures: u32,
    /// How many followers it wants for each shard that it leads.
    pub followers: u8,
    /// Whether it cannot reach the coordinator.
    pub lacks_coordinator: bool,
    /// Whether it has no date, because too few of the servers' clocks agree.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_date: bool,
    /// Whether it has yet to get the world's facts, and so serves no player.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_facts: bool,
    /// Whether an operator has drained it, and it holds no shard. It is then given none until it restarts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_drained: bool,
    /// Whether the world is closed for a patch, as far as it has heard.
    #[serde(skip)]
    pub is_patching: bool,
    /// Whether the store has just confirmed a write of its own. It says so only while another's fail.
    #[serde(skip)]
    pub is_saving: bool,
    /// Whether its replies wait long for its disk.
    #[serde(skip)]
    pub has_slow_disk: bool,
    /// Whether a pass of its own has lately been long, so that a round trip to it says nothing of a link.
    #[serde(skip)]
    pub has_long_passes: bool,
    /// Whether it is losing many packets right now, and the others are not.
    #[serde(skip)]
    pub is_losing: bool,
    /// Whether it has no room, or its players take much of its time.
    #[serde(skip)]
    pub is_in_use: bool,
}

/// A few servers, as one bit for each ID modulo 64. So it misses none, and in a larger fleet holds others too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerFilter(pub u64);

impl ServerFilter {
    /// Whether `server` is in it.
    pub fn holds(self, server: ServerId) -> bool {
        self.0 & Self::from_iter([server]).0 != 0
    }
}

impl FromIterator<ServerId> for ServerFilter {
    fn from_iter<I: IntoIterator<Item = ServerId>>(servers: I) -> Self {
        ServerFilter(servers.into_iter().fold(0, |bits, it| bits | 1 << (it.0 % 64)))
    }
}

impl Load {
    /// What made its inputs late, if it is ejected and had any.
    pub fn ejected_for(&self) -> Option<LateCause> {
        self.punctuality.cause.filter(|_| self.condition == Condition::Ejected)
    }

    /// Whether it should give shards away because it is late. Any other reason to give them away outranks
    /// that, since only a late worker keeps what nobody has room for.
    pub fn is_over_on_time_limit(&self) -> bool {
        let is_over = self.on_time_limit.is_some_and(|limit| (1..self.sessions).contains(&limit));
        self.condition == Condition::Ejected || self.condition == Condition::Fit && is_over
    }
}

impl ServerStatus {
    /// Of all its workers' inputs together. `None` if it has no players.
    pub fn punctuality(&self) -> Option<Punctuality> {
        Punctuality::together(self.loads.iter().map(|it| (it.punctuality, it.sessions)))
    }

    /// Why one of its workers is ejected.
    pub fn ejected_for(&self) -> Option<LateCause> {
        self.loads.iter().find_map(Load::ejected_for)
    }
}

impl Status {
    /// The most servers that cannot renew the lease of a shard's leader among themselves. Every
    /// retirement and every departure must be counted as one of them.
    pub fn too_few_for_lease(&self, leader: WorkerId) -> u32 {
        let server = self.servers.iter().find(|it| it.member.id == leader.server);
        let load = server.and_then(|it| it.loads.get(usize::from(leader.index)));
        let promised = load.map_or(0, |it| u32::from(it.lease_quorum) + it.departures);
        promised.saturating_sub(1).max(self.too_few_for_unknown_lease())
    }

    /// The same, for a leader that was never heard of. Even that one needs a follower. A server that has
    /// returned is counted by what it says now, so its departures need not count too.
    pub fn too_few_for_unknown_lease(&self) -> u32 {
        1 + self.servers.iter().map(|it| it.member.departures.returns).sum::<u32>()
    }

    /// Whether `server` may leave, once it is drained. A shard may still name an earlier start of it, be
    /// stalled for want of its disk, or have yet to be founded.
    pub fn can_do_without(&self, server: ServerId) -> bool {
        self.shards.iter().all(|shard| {
            shard.leader.is_some()
                && !matches!(shard.health, ShardHealth::Stalled(_))
                && shard.leader.iter().chain(&shard.followers).all(|it| it.server != server)
        })
    }

    /// The same, for whoever may be leading under `placement`. `None` if nobody ever has.
    pub fn too_few_for_any_lease(&self, placement: &Placement) -> Option<u32> {
        placement.possible_leaders().map(|it| self.too_few_for_lease(it.worker)).min()
    }
}

/// How a worker finds the player store. Each state is worse than the one before.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::FromRepr,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum StoreHealth {
    /// It answers.
    #[default]
    Ready,
    /// It answers reads, but confirms no write.
    NotSaving,
    /// It is in a run that this worker has not seen listed, and so takes none of its writes.
    Unlisted,
    /// It does not answer.
    Unavailable,
    /// It lacks writes that it confirmed.
    Behind,
    /// It has seen a later leader of a shard than the one that serves it.
    Superseded,
    /// It belongs to no cluster.
    Empty,
    /// It belongs to another cluster.
    Foreign,
}

impl StoreHealth {
    /// Whether the worker is in touch with this cluster's store.
    pub fn is_reached(self) -> bool {
        matches!(
            self,
            StoreHealth::Ready
                | StoreHealth::NotSaving
                | StoreHealth::Behind
                | StoreHealth::Superseded
        )
    }

    /// What is wrong and what an operator can do about it, unless all is well.
    pub fn advice(self) -> Option<&'static str> {
        Some(match self {
            StoreHealth::Ready => return None,
            StoreHealth::NotSaving => {
                "the player store answers, but confirms no write, so players who leave stay in \
                 memory, new ones wait, and all logins soon will. Look at its disk and its synchronous \
                 standbys"
            }
            StoreHealth::Unlisted => {
                "the player store has restarted or failed over, and saves nobody until the \
                 coordinator has noted that. If this lasts, bring the coordinator back"
            }
            StoreHealth::Unavailable => {
                "the player store does not answer, so only players who are in memory can play. \
                 Those who leave are only on their shards' replicas until it is back"
            }
            StoreHealth::Behind => {
                "the player store has lost writes that it confirmed, or has restarted since shards \
                 lost the replicas that could tell. Those shards cannot use it, and no player is \
                 saved. If a later copy exists, overwrite neither: join them with `surefoot \
                 merge-store`. If none does, or this lasts, run `surefoot accept-store-loss`"
            }
            StoreHealth::Superseded => {
                "the player store has writes by later leaders than those that serve some shards, so \
                 those confirm nothing. The coordinator has gone back in time, or a clone of this \
                 cluster uses this store: see docs/recover/recovery.md"
            }
            StoreHealth::Empty => {
                "the player store is empty, though this cluster has founded one, so it is not \
                 used. Correct `store.url`, or restore the database from a backup. If no copy is \
                 left, run `surefoot adopt-store --empty`"
            }
            StoreHealth::Foreign => {
                "the player store belongs to another cluster, or to a clone of this one, so no \
                 player is served. Correct `store.url`, or stop this cluster if that one has \
                 replaced it. If the coordinator has been restored, see docs/recover/recovery.md. Only if \
                 the other cluster is gone for good, run `surefoot adopt-store`"
            }
        })
    }
}

/// Whether a worker can take shards, and if not, why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::FromRepr)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Condition {
    /// It has not been heard of lately.
    #[default]
    Down,
    /// It can.
    Fit,
    /// An operator is emptying it.
    Draining,
    /// Its disk is stalled, full or broken.
    DiskTrouble,
    /// Its AF_XDP or memif is down. Or most of its players could not reach it, and it will try again later.
    CutOffFromPlayers,
    /// It hears no other server, or it has lost both the coordinator and two servers.
    CutOffFromPeers,
    /// Its disk stalled lately but works now. It is used only if there is no other.
    DiskOnProbation,
    /// It would make even a few players late, and the others do not. It leads again once it is on time.
    Ejected,
    /// It cannot use the player store, and most others can.
    CutOffFromStore,
    /// A worker of its server is outvoted. It leads only if no other will.
    OtherRules,
    /// Many of its packets to or from the other servers are lost, and few of theirs to each other.
    LosingPackets,
    /// It was cut off from the other servers lately, and must stay in touch before it leads again.
    Reconnected,
    /// Its disk made every reply late, and the others' did not. It will try again later.
    SlowDisk,
    /// It lacks the coordinator, and has not heard that the world is open again after a patch.
    StillClosed,
    /// It has started, and has yet to get the world's facts, which another server has.
    AwaitsFacts,
}

impl Condition {
    /// Whether such a worker can keep a log and talk to its peers, as any replica must.
    pub fn can_replicate(self) -> bool {
        !matches!(self, Condition::DiskTrouble | Condition::CutOffFromPeers | Condition::Down)
    }
}

/// One shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Which shard.
    pub id: ShardId,
    /// Its leader's term.
    pub epoch: Epoch,
    /// Its era.
    pub era: Era,
    /// Its last active leader.
    pub leader: Option<WorkerId>,
    /// Its followers, the preferred successor first.
    pub followers: Vec<WorkerId>,
    /// How it is.
    pub health: ShardHealth,
    /// Why it is unprotected, if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exposure: Option<Exposure>,
    /// How many servers could crash at once now, whichever they are, and leave it served without an
    /// operator. It is 0 unless it is served.
    #[serde(default)]
    pub crashes_survived: u8,
}

impl ShardStatus {
    /// Whether its players can play.
    pub fn is_served(&self) -> bool {
        matches!(self.health, ShardHealth::Protected | ShardHealth::Unprotected)
    }

    /// Whether it is served, and has every follower that the fit servers can give it. It may be
    /// unprotected all the same, until an operator acts.
    pub fn is_repaired(&self) -> bool {
        self.is_served() && self.exposure != Some(Exposure::FollowerMissing)
    }
}

/// How many servers could crash at once now, whichever they are, and leave all these `shards` served.
pub fn crashes_survived(shards: &[ShardStatus]) -> u8 {
    shards.iter().map(|it| it.crashes_survived).min().unwrap_or(0)
}

/// Why a shard that is served would survive less than it should. Where several apply, the first is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exposure {
    /// A follower is down, or has yet to be replaced.
    FollowerMissing,
    /// A worker of its replica set cannot write to its disk, and so cannot take over.
    DiskTrouble,
    /// Too few servers are up to hold its replicas, or to save in two failure domains after the crashes.
    TooFewServers,
    /// A worker of its replica set cannot reach the coordinator, and so cannot take over.
    NoCoordinator,
    /// Two of its followers do not hear each other, and a takeover may need both.
    FollowersApart,
    /// Its replicas are on two servers or in two zones, and one of them hears no server in a third.
    SpareApart,
    /// It would survive any one crash. But the cluster has three zones or more, and the loss of one
    /// would leave no two to save it in.
    TooFewZones,
    /// It would survive any one crash. But the cluster has two zones, and the other lacks a follower
    /// that its servers could hold, so states may be saved in the leader's alone.
    OneZone,
}

impl Exposure {
    /// The same, for an operator.
    pub fn advice(self) -> &'static str {
        match self {
            Exposure::FollowerMissing => "a follower is missing",
            Exposure::DiskTrouble => "a replica's disk has failed or stalled",
            Exposure::TooFewServers => "there are too few servers, so start or add one",
            Exposure::NoCoordinator => "a replica cannot reach the coordinator",
            Exposure::FollowersApart => "the followers do not hear each other",
            Exposure::SpareApart => "a replica hears no server that could replace the others",
            Exposure::TooFewZones => {
                "fewer than three zones have a working server, so start or add one"
            }
            Exposure::OneZone => {
                "they save in one zone of two, whose loss could take saved moves with it"
            }
        }
    }
}

/// How a shard is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "is", content = "because")]
pub enum ShardHealth {
    /// It is served, and would survive any one crash, or any two if its leader wants three followers.
    /// With three zones or more, it would survive any zone's loss too.
    Protected,
    /// It is served, but some such failure could stop it. [`ShardStatus::exposure`] says why.
    Unprotected,
    /// It is not served: it is between leaders, or its leader can get nothing saved.
    Moving,
    /// Nobody can prove that they hold all of it, for the reason given. It resumes by itself if
    /// the proof returns, or when an operator accepts the loss.
    Stalled(String),
}
