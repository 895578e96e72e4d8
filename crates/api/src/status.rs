//! The cluster's status, and a server's readiness.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use surefoot_game::Identity;
use surefoot_types::events::EventBacklog;
use surefoot_types::map::{ServerId, WorkerId};
use surefoot_types::status::{Condition, ServerStatus, ShardHealth, ShardStatus};
use utoipa::{IntoParams, ToSchema};

use crate::StoreStatus;

/// The cluster as one server sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The game's name.
    pub game: String,
    /// The version of its rules.
    #[schema(format = Int64)]
    pub game_version: u32,
    /// The world that it runs.
    #[schema(format = "uint64")]
    pub world_seed: u64,
    /// What every server, client and backup must match: the `version`, the `layout` (the sizes of
    /// a `state`, an `input` and a `command`), and hashes of the `name`, the `world` and the `rules`.
    #[schema(value_type = Object)]
    pub identity: Identity,
    /// The size of a state in this API. Those of a C game are padded.
    pub state_bytes: usize,
    /// Whether the game's states have room for facts.
    #[serde(default)]
    pub has_facts: bool,
    /// How many times a patch has switched the cluster's build.
    #[serde(default)]
    #[schema(format = Int64)]
    pub patches: u32,
    /// Whether the world is closed for a patch.
    #[serde(default)]
    pub patching: bool,
    /// The build that each server last started with, by its ID.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub builds: BTreeMap<ServerId, String>,
    /// The server that answered.
    #[schema(value_type = u16)]
    pub seen_by: ServerId,
    /// Whether that server can use the coordinator. Without it, no shard can change hands.
    pub coordinator_reachable: bool,
    /// Why not: it does not answer, refuses writes, or is not vouched for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coordinator_trouble: Option<String>,
    /// Whether it waits to be vouched for. If that lasts, `/v1/resume` or `/v1/accept-loss` vouches.
    #[serde(default)]
    pub coordinator_in_doubt: bool,
    /// The player store, as the workers find it.
    pub store: StoreStatus,
    /// Each has `id`, `incarnation`, `zone`, `admin`, `has_left` (it has stopped in good order, and no shard
    /// or quorum needs it), `returns` (how often it has started after that), `workers` (their `players` and `peers`
    /// addresses) and `loads` (each worker's `condition`, `sessions`, `shards`, `session_limit`,
    /// `busy_percent`, `punctuality` (the `on_time_share` of the last five seconds' inputs, and what
    /// the rest were `late_because` of), `store`, `unsaved`, `events` (how many are `unread`, how many
    /// the `fullest` shard has, and the age of the oldest, `oldest_s`), `outvoted`, `lease_quorum`, `departures`, `followers`,
    /// `lacks_coordinator`, `lacks_facts` until it has the world's facts, and `is_drained` if a drain has emptied it).
    #[schema(value_type = Vec<Object>)]
    pub servers: Vec<ServerStatus>,
    /// Each has `id`, `epoch`, `era`, `leader`, `followers` and `health`, whose
    /// `is` says `protected`, `unprotected`, `moving` or `stalled` (with `because`). One that is
    /// unprotected also has an `exposure`, which says why. `crashes_survived` says how many servers
    /// could crash at once now, and leave it served.
    #[schema(value_type = Vec<Object>)]
    pub shards: Vec<ShardStatus>,
    /// The machines with relays that have called that server in the last ten minutes.
    #[serde(default)]
    pub relays: Vec<Contact>,
    /// The view servers that have.
    #[serde(default)]
    pub views: Vec<Contact>,
    /// The latest that this server has seen since it started, oldest first.
    pub failovers: Vec<Failover>,
}

/// A relay's machine or a view server, as one server hears it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    /// A view server's, as players reach it, or the IP address from which a relay calls.
    pub address: String,
    /// How long ago it last called.
    #[schema(format = Int64)]
    pub silence_ms: u32,
    /// Whether that is too long for one that runs.
    pub is_silent: bool,
}

impl ClusterStatus {
    /// The events that wait for the backend.
    pub fn event_backlog(&self) -> EventBacklog {
        self.servers.iter().flat_map(|it| &it.loads).map(|it| it.events).sum()
    }

    /// Whether every shard is served and would survive any one crash.
    pub fn is_protected(&self) -> bool {
        self.shards.iter().all(|shard| shard.health == ShardHealth::Protected)
    }

    /// Whether every shard is served, and has every follower that the fit servers can give it.
    pub fn is_repaired(&self) -> bool {
        self.shards.iter().all(ShardStatus::is_repaired)
    }

    /// Whether every shard is served.
    pub fn is_served(&self) -> bool {
        self.shards.iter().all(ShardStatus::is_served)
    }

    /// Whether any shard is stalled.
    pub fn is_stalled(&self) -> bool {
        self.shards.iter().any(|shard| matches!(shard.health, ShardHealth::Stalled(_)))
    }

    /// How many sessions are being stepped, each counted once.
    ///
    /// A dead worker's last report outlives the takeover of its shards by about a second. So a
    /// report counts only for the share of its shards that the map says the worker still serves.
    pub fn sessions(&self) -> u64 {
        let mut served = BTreeMap::<WorkerId, u64>::new();
        for leader in self.shards.iter().filter(|it| it.is_served()).filter_map(|it| it.leader) {
            *served.entry(leader).or_default() += 1;
        }
        let sessions_of = |(worker, shards): (WorkerId, u64)| {
            let server = self.servers.iter().find(|it| it.member.id == worker.server)?;
            let load = server.loads.get(usize::from(worker.index))?;
            let reported = u64::from(load.shards);
            (u64::from(load.sessions) * shards.min(reported)).checked_div(reported)
        };
        served.into_iter().filter_map(sessions_of).sum()
    }

    /// The sum of what the workers last reported. Around a failover, some sessions count twice.
    pub fn sessions_reported(&self) -> u64 {
        let loads = self.servers.iter().flat_map(|server| &server.loads);
        loads.filter(|it| it.condition != Condition::Down).map(|it| u64::from(it.sessions)).sum()
    }

    /// The player ports of every fit worker: endpoints for a token.
    pub fn endpoints(&self) -> Vec<SocketAddr> {
        let workers = self.servers.iter().flat_map(|it| it.member.workers.iter().zip(&it.loads));
        let fit = workers.filter(|(_, load)| load.condition == Condition::Fit);
        fit.map(|(ports, _)| ports.players).collect()
    }
}

#[doc(hidden)]
pub const HEALTH_NAMES: [&str; 4] = ["protected", "unprotected", "moving", "stalled"];

#[doc(hidden)]
pub fn health_name(health: &ShardHealth) -> &'static str {
    match health {
        ShardHealth::Protected => "protected",
        ShardHealth::Unprotected => "unprotected",
        ShardHealth::Moving => "moving",
        ShardHealth::Stalled(_) => "stalled",
    }
}

#[doc(hidden)]
pub fn condition_name(condition: Condition) -> String {
    serde_json::json!(condition).as_str().unwrap_or_default().into()
}

/// Shards that were taken over from a server that was lost. Those that a server hands over are not listed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failover {
    /// When the first was claimed.
    pub at_unix_ms: u64,
    /// Whose they were.
    #[schema(value_type = u16)]
    pub from: ServerId,
    /// How many have a new leader.
    pub shards: u32,
    /// From the first claim until the last of them had its new leader. Detection came before.
    pub took_ms: u64,
    /// The longest that any of their players went without a leader, from when the old one was last heard.
    #[serde(default)]
    pub paused_ms: u64,
}

/// What a readiness check leaves out.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Readiness {
    /// With `shards`, only this server is judged, and stalled shards are ignored.
    #[param(inline)]
    pub exclude: Option<ReadinessCheck>,
}

/// How the status is taken.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatusQuery {
    /// Call every server first, so that no shard is `protected` by one that has just died. If one does
    /// not answer, this takes up to 2.5 s.
    #[serde(default)]
    pub fresh: bool,
}

/// A part of the readiness check that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReadinessCheck {
    /// That no shard of the cluster is stalled.
    Shards,
}
