//! Which build the cluster runs, and how far a patch has got. Both are in the cluster's own record,
//! beside its game, so a switch is one compare-and-set. The keys `build/NAME` admit further builds.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use surefoot_game::Identity;
use surefoot_node::map::Cluster;

use crate::Coordinator;
use crate::records::write;

pub(crate) const CLUSTER_KEY: &str = "cluster";
const FIRST_BUILD_KEY: &str = "build/first";

/// What the key `cluster` holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// A patch changes only its `game`.
    #[serde(flatten)]
    pub cluster: Cluster,
    /// `None` until the world is first closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch: Option<Patch>,
    /// How many times the key has been written.
    #[serde(skip)]
    pub version: u32,
}

/// The last patch, or the one that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// How many times the cluster has switched.
    pub count: u32,
    /// The build that it last switched to, or else its first.
    pub build: String,
    /// How far it has got.
    pub stage: Stage,
    /// The game that the cluster was founded with, which its disks go on naming.
    pub founded_as: Identity,
}

/// Nobody plays unless it is [`Stage::Open`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// No patch is under way.
    Open,
    /// The build that was last open still runs. The release of this name has passed its checks.
    ClosedFor(String),
    /// The new build has never been open. No state is of a later version than this game, which was.
    SwitchedFrom(Identity),
}

impl ClusterRecord {
    pub(crate) fn parse(version: u32, value: &str) -> Result<ClusterRecord> {
        Ok(ClusterRecord { version, ..serde_json::from_str(value)? })
    }

    /// How many times the cluster has switched.
    pub fn patches(&self) -> u32 {
        self.patch.as_ref().map_or(0, |it| it.count)
    }

    /// How far a patch has got.
    pub fn stage(&self) -> &Stage {
        self.patch.as_ref().map_or(&Stage::Open, |it| &it.stage)
    }

    /// The cluster with the game that it was founded with.
    pub fn as_founded(&self) -> Cluster {
        let game = self.patch.as_ref().map_or(self.cluster.game, |it| it.founded_as);
        Cluster { game, ..self.cluster.clone() }
    }
}

impl Coordinator {
    /// The cluster's record, once it has been founded.
    pub fn cluster_record(&self) -> Option<ClusterRecord> {
        let entry = self.kv.get(CLUSTER_KEY)?;
        ClusterRecord::parse(entry.version, &entry.value).ok()
    }

    /// Moves `record` to another stage, and with `switch_to`, to that build and game. Fails if
    /// somebody else has written it meanwhile.
    pub fn advance_patch(
        &self,
        record: &ClusterRecord,
        stage: Stage,
        switch_to: Option<(&str, Identity)>,
    ) -> Result<ClusterRecord> {
        let (count, build, game) = match (switch_to, &record.patch) {
            (Some((build, game)), _) => (record.patches() + 1, build.into(), game),
            (None, Some(last)) => (last.count, last.build.clone(), record.cluster.game),
            (None, None) => (0, self.first_build().unwrap_or_default(), record.cluster.game),
        };
        let patch = Some(Patch { count, build, stage, founded_as: record.as_founded().game });
        let cluster = Cluster { game, ..record.cluster.clone() };
        let next = ClusterRecord { cluster, patch, version: record.version + 1 };
        let write = write(CLUSTER_KEY.into(), record.version, &next);
        ensure!(self.kv.settle(&write)?.value == write.value, "another `patch` is running");
        Ok(next)
    }

    /// Notes that `ours` is the first build to serve in this cluster, unless another was.
    pub fn offer_first_build(&self, ours: &str) -> Result<()> {
        self.kv.settle(&write(FIRST_BUILD_KEY.into(), 0, &ours)).map(drop)
    }

    /// The first build that served in this cluster.
    pub fn first_build(&self) -> Option<String> {
        serde_json::from_str(&self.kv.get(FIRST_BUILD_KEY)?.value).ok()
    }

    /// After how many patches this build was first admitted, if it ever was.
    pub fn first_admission(&self, build: &str) -> Option<u32> {
        // Before there were patches, the key held `true`.
        let noted =
            || self.kv.get(&format!("build/{build}")).map(|it| it.value.parse().unwrap_or(0));
        self.first_build().filter(|first| first == build).map(|_| 0).or_else(noted)
    }

    /// Whether servers of this build may start. A switch ends every earlier admission.
    pub fn has_admitted(&self, record: &ClusterRecord, build: &str) -> bool {
        record.patch.as_ref().is_some_and(|it| it.build == build)
            || self.first_admission(build) == Some(record.patches())
    }

    /// Lets servers of this build start until the next switch, unless it was admitted before the last.
    pub fn admit_build(&self, record: &ClusterRecord, build: &str) -> Result<()> {
        self.kv.settle(&write(format!("build/{build}"), 0, &record.patches())).map(drop)
    }
}
