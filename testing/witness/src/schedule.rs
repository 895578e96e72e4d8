//! What is done to a cluster, and when.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;

/// The schedules of the campaign.
const CAMPAIGN: &str = include_str!("../schedules.toml");

/// One run's cluster and faults. Times are milliseconds from the start of play.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub(crate) play_ms: u64,
    /// Three etcd members, in place of the embedded coordinator.
    #[serde(default)]
    pub(crate) etcd: bool,
    /// Keys of the servers' configuration, as `KEY=VALUE`.
    #[serde(default)]
    pub(crate) set: Vec<String>,
    /// Whether the load comes in bundles, as through relays.
    #[serde(default)]
    pub(crate) bundled: bool,
    /// When a third of the load joins, within half a second.
    pub(crate) storm_ms: Option<u64>,
    /// How many more recorded sessions first log in with the storm.
    #[serde(default)]
    pub(crate) newcomers: usize,
    /// From when to when there is more than a single crash.
    #[serde(default)]
    pub(crate) beyond_ms: Vec<(u64, u64)>,
    /// When, what, and to which servers, relays or members.
    pub(crate) steps: Vec<(When, Action, Vec<u8>)>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged)]
pub enum When {
    At(u64),
    /// Drawn from the seed, so that each run hits another moment of a takeover.
    Between(u64, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    /// SIGTERM.
    Stop,
    Freeze,
    Thaw,
    /// Stops it for so many milliseconds and lets it run for so many, until `Recover`.
    Stutter(u64, u64),
    /// Confines it to one core, beside so many threads that spin, until `Recover`.
    Hog(usize),
    Recover,
    /// Starts it, on whatever disk it has. One that is still stopping is waited for.
    Start,
    /// Copies its disk, for `OldDisk`.
    CopyDisk,
    OldDisk,
    EmptyDisk,
    /// Cuts the end off its files, and overwrites a few spots.
    DamageDisk,
    /// No peer hears it, and it hears none. Players and the coordinator still do.
    Isolate,
    /// No peer hears it.
    Mute,
    /// It hears no peer.
    Deafen,
    /// It loses a third of what passes between it and its peers.
    Flake,
    Heal,
    KillRelay,
    StartRelay,
    /// Freezes etcd's leader.
    FreezeLeader,
    FreezeEtcd,
    ThawEtcd,
    /// Says that the disks of the shards that are stalled are the latest.
    Resume,
    /// Gives up on the shards that are stalled.
    AcceptLoss,
}

impl Schedule {
    /// Reads a file of named schedules.
    pub fn parse(text: &str) -> Result<BTreeMap<String, Schedule>> {
        Ok(toml::from_str(text)?)
    }

    pub(crate) fn campaign() -> Result<BTreeMap<String, Schedule>> {
        Schedule::parse(CAMPAIGN)
    }
}
