//! Which build the cluster runs, and how far a patch has got. Both are in the cluster's own record,
//! beside its game, so a switch is one compare-and-set. The keys `build/NAME` admit further builds.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use surefoot_game::{Digest, Identity};
use surefoot_types::incident::Incident;
use surefoot_types::map::{Cluster, ReleaseMark};

use crate::Coordinator;
use crate::keys::{ADMITTED, ADOPTED, BUILD, CLUSTER};
use crate::kv::write;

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
    /// See [`Coordinator::release_mark`].
    #[serde(default)]
    mark: ReleaseMark,
    /// `None` if the `patch` of an earlier release of Surefoot wrote this record.
    #[serde(default)]
    last_open: Option<LastOpen>,
}

/// What the record said before the world was last closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LastOpen {
    count: u32,
    build: String,
    mark: ReleaseMark,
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

    /// Whether a patch has switched builds, and has yet to open the world.
    pub fn has_switched(&self) -> bool {
        matches!(self.stage(), Stage::SwitchedFrom(_))
    }

    /// The game that was last open. No saved state is of a later version.
    pub fn last_played(&self) -> Identity {
        match self.stage() {
            Stage::SwitchedFrom(game) => *game,
            _ => self.cluster.game,
        }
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
        let entry = self.kv.get(&CLUSTER.key())?;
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
        let (count, build, game) = match switch_to {
            Some((build, game)) => (record.patches() + 1, build.into(), game),
            None => (record.patches(), self.named_build(record), record.cluster.game),
        };
        let last_open = self.last_open(record);
        let mark = match (switch_to, &last_open) {
            (None, _) => self.release_mark(record),
            (_, Some(last))
                if self.was_last_open(record, &build, game) && record.has_switched() =>
            {
                last.mark
            }
            _ => mark_of(&build, game),
        };
        let founded_as = record.as_founded().game;
        let patch = Some(Patch { count, build, stage, founded_as, mark, last_open });
        let cluster = Cluster { game, ..record.cluster.clone() };
        let next = ClusterRecord { cluster, patch, version: record.version + 1 };
        let write = write(CLUSTER.key(), record.version, &next);
        ensure!(self.kv.settle(&write)?.value == write.value, "another `patch` is running");
        Ok(next)
    }

    /// The build that the cluster last switched to, or else its first.
    pub fn named_build(&self, record: &ClusterRecord) -> String {
        record.patch.as_ref().map(|it| it.build.clone()).or(self.first_build()).unwrap_or_default()
    }

    fn last_open(&self, record: &ClusterRecord) -> Option<LastOpen> {
        if record.has_switched() {
            return record.patch.as_ref()?.last_open.clone();
        }
        let (build, mark) = (self.named_build(record), self.release_mark(record));
        Some(LastOpen { count: record.patches(), build, mark })
    }

    /// Whether this build could serve this game when the world was last open.
    pub fn was_last_open(&self, record: &ClusterRecord, build: &str, game: Identity) -> bool {
        let admits =
            |it: LastOpen| it.build == build || self.first_admission(build) == Some(it.count);
        game == record.last_played() && self.last_open(record).is_some_and(admits)
    }

    /// Each patch changes it, unless that is taken back before it has opened.
    pub fn release_mark(&self, record: &ClusterRecord) -> ReleaseMark {
        match &record.patch {
            Some(patch) => patch.mark,
            None if self.has_adopted_patches() => {
                mark_of(&self.named_build(record), record.cluster.game)
            }
            None => ReleaseMark::default(),
        }
    }

    /// Whether `admit_build` has let a release before 0.8 save into an open world. Those noted it, since
    /// their disks did not tell.
    pub fn has_admitted_while_open(&self) -> bool {
        self.kv.get(&ADMITTED.key("open")).is_some()
    }

    /// Notes that the game was patched in the cluster whose player store this one adopts.
    pub fn note_adopted_patches(&self) -> Result<()> {
        self.set(ADOPTED.key("patches"), &true)
    }

    /// Whether that has been noted. The record's own count of patches begins again at 0.
    pub fn has_adopted_patches(&self) -> bool {
        self.kv.get(&ADOPTED.key("patches")).is_some()
    }

    /// Keeps the failures that a dry run has found, in place of any earlier release's.
    pub fn plan_quarantine(&self, release: &str, incidents: &[Incident]) -> Result<()> {
        self.set(BUILD.key("quarantine"), &(release, incidents))
    }

    /// The release for which failures were last kept, and those.
    pub fn planned_quarantine(&self) -> Result<(String, Vec<Incident>)> {
        let entry = self.kv.get(&BUILD.key("quarantine"));
        Ok(entry.map(|it| serde_json::from_str(&it.value)).transpose()?.unwrap_or_default())
    }

    /// Notes that `ours` is the first build to serve in this cluster, unless another was.
    pub fn offer_first_build(&self, ours: &str) -> Result<()> {
        self.kv.settle(&write(BUILD.key("first"), 0, &ours)).map(drop)
    }

    /// The first build that served in this cluster.
    pub fn first_build(&self) -> Option<String> {
        serde_json::from_str(&self.kv.get(&BUILD.key("first"))?.value).ok()
    }

    /// After how many patches this build was first admitted, if it ever was.
    pub fn first_admission(&self, build: &str) -> Option<u32> {
        // Before there were patches, the key held `true`.
        let noted = || self.kv.get(&BUILD.key(build)).map(|it| it.value.parse().unwrap_or(0));
        self.first_build().filter(|first| first == build).map(|_| 0).or_else(noted)
    }

    /// Whether servers of this build may start. A switch ends every earlier admission.
    pub fn has_admitted(&self, record: &ClusterRecord, build: &str) -> bool {
        record.patch.as_ref().is_some_and(|it| it.build == build)
            || self.first_admission(build) == Some(record.patches())
    }

    /// Lets servers of this build start until the next switch, unless it was admitted before the last.
    pub fn admit_build(&self, record: &ClusterRecord, build: &str) -> Result<()> {
        self.kv.settle(&write(BUILD.key(build), 0, &record.patches())).map(drop)
    }
}

/// It is never 0, and is the same in a cluster that adopts the store with the same release.
fn mark_of(build: &str, game: Identity) -> ReleaseMark {
    let [a, b, c, d, ..] = Digest::of(&[build.as_bytes(), &game.world.0]).0;
    ReleaseMark(u32::from_le_bytes([a, b, c, d]).max(1))
}
